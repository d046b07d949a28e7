#include "replication/record/record_changes.h"

#include <algorithm>

#include "base/status_macros.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_records.h"
#include "metadata/volume_settings.h"
#include "metadata/writer_ids.h"
#include "replication/record/ownership_state.h"

namespace remora {
namespace {

// An internal attachment appends only a flatten's copies, which change no content. Zero would mean
// that a claim has displaced no attachment.
constexpr uint64_t kInternalWriterId = ~uint64_t{0};

uint64_t get_writer_id(const proto::Attachment& attachment) {
  if (attachment.is_internal()) return kInternalWriterId;
  return metadata::get_writer_id(attachment.id(), attachment.vm().memory_snapshot_id());
}

void save_last_vm(proto::VolumeRecord& record) {
  if (record.attachment().has_vm()) *record.mutable_last_vm() = record.attachment().vm();
}

void add_unfenced_host(proto::VolumeRecord& record, const std::string& host) {
  if (std::ranges::count(record.unfenced_hosts(), host) == 0) record.add_unfenced_hosts(host);
}

uint64_t get_unused_epoch(const proto::VolumeRecord& record) {
  return std::max(record.epoch(), record.successor().reserved_epoch()) + 1;
}

bool is_epoch_closed(const proto::VolumeRecord& record, uint64_t epoch) {
  return epoch == 0 || std::ranges::count(record.ends(), epoch, &proto::EpochEnd::epoch) != 0;
}

uint64_t get_claim_epoch(const proto::VolumeRecord& record) {
  const uint64_t direct_epoch = is_opened_epoch_closed(record) ? 0 : record.opened_epoch() + 1;
  return std::max(get_unused_epoch(record), direct_epoch + 1);
}

absl::Status claim_as_deputy(proto::VolumeRecord& record, const proto::Attachment& deputy,
                             const proto::Fence& fence) {
  if (!has_guest(record)) {
    return absl::AbortedError(fmt::format("volume {} has no guest", record.name()));
  }
  *record.mutable_deputy() = deputy;
  add_fence(record, fence);
  return absl::OkStatus();
}

absl::Status claim_attachment(proto::VolumeRecord& record, const proto::Attachment& attachment,
                              ClaimKind kind) {
  if (kind == ClaimKind::kRecovery && is_host_being_fenced(record, attachment.host())) {
    return absl::AbortedError(
        fmt::format("host {} was fenced from volume {}", attachment.host(), record.name()));
  }
  if (record.attachment().id() != attachment.id()) {
    if (!attachment.is_internal() && attachment.transfer_id() == 0)
      REMORA_RETURN_IF_ERROR(metadata::check_content_is_complete(record));
    if (kind == ClaimKind::kRecovery) {
      if (record.successor().attachment().id() != attachment.id() || record.is_forced()) {
        return absl::AbortedError(fmt::format("volume {} is no longer attached to host {}",
                                              record.name(), attachment.host()));
      }
    } else if (kind == ClaimKind::kAttach && has_guest(record)) {
      return absl::FailedPreconditionError(
          fmt::format("volume {} is attached to host {}; use --force to fence that host",
                      record.name(), record.attachment().host()));
    } else {
      if (!record.is_forced())
        record.set_displaced_attachment_id(get_writer_id(record.attachment()));
      // Survives a restart of the claimant, so that its next takeover also ignores any release.
      record.set_is_forced(true);
      record.clear_fence();
    }
    for (const auto* displaced : {&record.attachment(), &record.successor().attachment()}) {
      if (displaced->id() != 0 && displaced->id() != attachment.id() && !displaced->is_internal())
        add_unfenced_host(record, displaced->host());
    }
    save_last_vm(record);
    *record.mutable_attachment() = attachment;
  }
  record.clear_deputy();
  return absl::OkStatus();
}

// Call it before close_epoch(). `last_write` is the last sequence that is not a release.
void record_last_writer(proto::VolumeRecord& record, uint64_t writer_id, Sequence last_write) {
  if (writer_id == kInternalWriterId || last_write <= Sequence(record.last_end())) return;
  record.set_last_writer_id(writer_id);
  record.set_last_write_sequence(last_write.value());
}

// A claim replaces the record's attachment, so the source is known only from the successor.
uint64_t get_takeover_writer(const proto::VolumeRecord& record, bool is_after_release) {
  const proto::Successor& successor = record.successor();
  if (record.has_successor())
    return get_writer_id(is_after_release ? successor.attachment() : successor.source());
  if (!record.is_forced()) return get_writer_id(record.attachment());
  // Writes of an unknown attachment count as the claimant's, even if that is internal.
  return record.displaced_attachment_id() != 0 ? record.displaced_attachment_id()
                                               : record.attachment().id();
}

void close_epoch(proto::VolumeRecord& record, uint64_t epoch, Sequence end) {
  record.set_last_end(end.value());
  if (is_epoch_closed(record, epoch)) return;
  proto::EpochEnd& entry = *record.add_ends();
  entry.set_epoch(epoch);
  entry.set_sequence(end.value());
}

void pass_to_successor(proto::VolumeRecord& record, Sequence release_sequence) {
  save_last_vm(record);
  *record.mutable_attachment() = record.successor().attachment();
  record.clear_predecessor();
  if (!record.successor().is_abort()) {
    *record.mutable_predecessor()->mutable_attachment() = record.successor().source();
    record.mutable_predecessor()->set_release_sequence(release_sequence.value());
    record.mutable_predecessor()->set_cause(record.successor().cause());
  }
}

// Call it after close_epoch() for the attachment's release.
void clear_attachment(proto::VolumeRecord& record, bool needs_repair) {
  if (record.attachment().is_internal() && record.last_end() == record.internal_release_count() + 1)
    record.set_internal_release_count(record.last_end());
  save_last_vm(record);
  record.clear_attachment();
  record.clear_unfenced_hosts();
  record.clear_deputy();
  record.clear_fence();
  record.clear_predecessor();
  record.set_needs_repair(needs_repair);
}

// Gives the volume to the attachment that has the right to it, whether or not its host is fenced.
void resolve_owner(proto::VolumeRecord& record, Sequence end, const Release& release) {
  const bool is_prepared = get_migration_state(record) == MigrationState::kPrepared;
  if (record.is_forced()) {
    record.clear_predecessor();
  } else if (release.epoch != Epoch()) {
    if (record.has_successor() &&
        release.successor_id == AttachmentId(record.successor().attachment().id())) {
      pass_to_successor(record, release.sequence);
    } else {
      clear_attachment(record, /*needs_repair=*/true);
    }
  } else if (record.successor().attachment().id() == record.attachment().id() ||
             (is_prepared && record.fence().keeps_destination())) {
    // The successor took the volume from a source that never released it.
    pass_to_successor(record, end);
  } else if (is_prepared) {
    // The source has restarted, or was fenced, and the destination's guest is still connected.
    record.mutable_successor()->set_reserved_epoch(get_unused_epoch(record));
    return;
  }
  record.clear_successor();
  record.set_is_forced(false);
  record.clear_displaced_attachment_id();
}

// The deputy replaces a fenced attachment, because a detached volume would have no lease wait.
// Without a deputy, the fence stays for the takeover of the next one.
void apply_fence(proto::VolumeRecord& record) {
  if (is_host_being_fenced(record, record.successor().attachment().host()))
    record.clear_successor();
  if (is_host_being_fenced(record, record.predecessor().attachment().host()))
    record.clear_predecessor();
  if (is_host_being_fenced(record, record.attachment().host())) {
    if (!record.has_deputy()) return;
    save_last_vm(record);
    *record.mutable_attachment() = record.deputy();
    record.clear_deputy();
    record.clear_successor();
    record.clear_predecessor();
  }
  record.clear_fence();
}

}  // namespace

bool is_opened_epoch_closed(const proto::VolumeRecord& record) {
  return is_epoch_closed(record, record.opened_epoch());
}

bool can_epoch_hold_lease(const proto::VolumeRecord& record) {
  return record.has_attachment() && record.leaseless_epoch() != record.epoch();
}

bool is_host_being_fenced(const proto::VolumeRecord& record, const std::string& host) {
  return std::ranges::count(record.fence().hosts(), host) != 0;
}

void add_fence(proto::VolumeRecord& record, const proto::Fence& fence) {
  for (const std::string& host : fence.hosts()) {
    if (!is_host_being_fenced(record, host)) record.mutable_fence()->add_hosts(host);
    add_unfenced_host(record, host);
  }
  if (fence.keeps_destination()) record.mutable_fence()->set_keeps_destination(true);
}

bool needs_fence_deputy(const proto::VolumeRecord& record) {
  return !record.has_deputy() && is_host_being_fenced(record, record.attachment().host());
}

absl::Status claim_epoch(proto::VolumeRecord& record, const proto::Attachment& attachment,
                         ClaimKind kind, const proto::Fence& fence) {
  REMORA_RETURN_IF_ERROR(
      metadata::check_record_is_claimable(record, kind == ClaimKind::kForcedAttach));
  record.clear_missing_proof();
  const bool is_deputy = kind == ClaimKind::kDeputy || record.deputy().id() == attachment.id();
  REMORA_RETURN_IF_ERROR(is_deputy ? claim_as_deputy(record, attachment, fence)
                                   : claim_attachment(record, attachment, kind));
  record.set_epoch(get_claim_epoch(record));
  return absl::OkStatus();
}

void record_takeover(proto::VolumeRecord& record, Sequence end, const Release& release) {
  const bool has_release = release.epoch != Epoch();
  record_last_writer(record, get_takeover_writer(record, has_release && end > release.sequence),
                     has_release && end == release.sequence ? end - 1 : end);
  close_epoch(record, record.opened_epoch(), end);
  close_epoch(record, record.successor().reserved_epoch(), end);
  record.set_needs_repair(false);
  record.set_opened_epoch(record.epoch());
  resolve_owner(record, end, release);
  apply_fence(record);
}

absl::Status record_preparation(proto::VolumeRecord& record, proto::Successor successor,
                                const proto::Member* member) {
  successor.set_reserved_epoch(get_unused_epoch(record));
  // The record may name a VM that started after the host had made its attachment.
  if (successor.is_abort() && record.predecessor().attachment().has_vm()) {
    *successor.mutable_attachment()->mutable_vm() = record.predecessor().attachment().vm();
  }
  *record.mutable_successor() = std::move(successor);
  // A full member list must not prevent a migration. The planner adds the replica later.
  if (member == nullptr || record.members_size() == metadata::kMaxMembers) return absl::OkStatus();
  return add_member(record, *member);
}

proto::Successor make_direct_successor(const proto::VolumeRecord& record,
                                       const proto::Attachment& attachment, uint64_t boot_count) {
  proto::Successor successor;
  *successor.mutable_attachment() = attachment;
  *successor.mutable_source() = record.attachment();
  successor.set_boot_count(boot_count);
  successor.set_cause(proto::SWITCHOVER_CAUSE_COMMAND);
  successor.set_reserved_epoch(record.opened_epoch() + 1);
  return successor;
}

bool lacks_successor(const proto::VolumeRecord& record, const proto::Successor& successor) {
  return record.opened_epoch() + 1 == successor.reserved_epoch() && !record.is_forced() &&
         record.successor().attachment().id() != successor.attachment().id();
}

void record_handover(proto::VolumeRecord& record, Sequence release_sequence) {
  record_last_writer(record, get_writer_id(record.attachment()), release_sequence - 1);
  close_epoch(record, record.epoch(), release_sequence);
  record.set_epoch(record.successor().reserved_epoch());
  record.set_opened_epoch(record.epoch());
  pass_to_successor(record, release_sequence);
  record.clear_successor();
}

void record_detach(proto::VolumeRecord& record, Sequence release_sequence, bool needs_repair) {
  record_last_writer(record, get_writer_id(record.attachment()), release_sequence - 1);
  close_epoch(record, record.epoch(), release_sequence);
  clear_attachment(record, needs_repair);
  record.clear_successor();
}

absl::Status add_member(proto::VolumeRecord& record, const proto::Member& member) {
  if (member.replica_id() == 0 || member.store_id() == 0 || member.host().empty() ||
      (member.role() != proto::ROLE_INCOMING && member.role() != proto::ROLE_SPARE)) {
    return absl::InvalidArgumentError(
        "a new member needs replica_id, store_id, host, and the role incoming or spare");
  }
  for (proto::Member& listed : *record.mutable_members()) {
    if (listed.store_id() == member.store_id()) {
      if (listed.role() != proto::ROLE_SPARE) return absl::OkStatus();
      listed.set_role(member.role());
      listed.set_replaced_replica_id(member.replaced_replica_id());
      return absl::OkStatus();
    }
  }
  if (metadata::find_member(record, ReplicaId(member.replica_id())) != nullptr) {
    return absl::InvalidArgumentError(
        fmt::format("replica_id={:016x} is already listed", member.replica_id()));
  }
  if (record.members_size() == metadata::kMaxMembers) {
    return absl::ResourceExhaustedError(
        fmt::format("volume {} already has {} members", record.name(), metadata::kMaxMembers));
  }
  *record.add_members() = member;
  return absl::OkStatus();
}

void remove_member(proto::VolumeRecord& record, ReplicaId id) {
  auto& members = *record.mutable_members();
  members.erase(std::ranges::find(members, id.value(), &proto::Member::replica_id));
}

}  // namespace remora
