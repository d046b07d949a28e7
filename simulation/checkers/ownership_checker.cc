#include "simulation/checkers/ownership_checker.h"

#include "replication/record/ownership_state.h"
#include "replication/record/record_changes.h"

namespace remora::sim {

using enum OwnershipCommand;

void OwnershipChecker::observe_command(OwnershipCommand command, const std::string& host) {
  commands_.emplace(command, host);
  // An abort returns the volume to an older attachment, whatever earlier commands returned.
  if (command == kAbort) min_writer_rank_ = min_reader_rank_;
}

void OwnershipChecker::handle_record_change(const proto::VolumeRecord& previous, bool is_rebuilt) {
  const auto add_attachment = [this](const proto::Attachment& attachment) -> AttachmentState& {
    return attachments_
        .try_emplace(AttachmentId(attachment.id()),
                     AttachmentState{.rank = attachments_.size(),
                                     .host = attachment.host(),
                                     .is_transfer = attachment.transfer_id() != 0})
        .first->second;
  };
  if (record_.is_importing() && has_guest(record_) && record_.attachment().transfer_id() == 0)
    environment_.report_violation("guest attached to an incomplete volume: volume={}",
                                  record_.name());
  if (record_.has_successor()) add_attachment(record_.successor().attachment());
  // Nobody knows the URI of a new attachment before its first epoch opens.
  if (record_.has_attachment() && record_.opened_epoch() == record_.epoch()) {
    AttachmentState& owner = add_attachment(record_.attachment());
    owner.is_published |= record_.epoch() > previous.epoch() ||
                          (previous.attachment().id() == record_.attachment().id() &&
                           previous.opened_epoch() < record_.epoch() && !record_.has_deputy());
    owner.can_write |= owner.is_published;
  }
  if (!is_rebuilt && record_.is_forced() && record_.epoch() > previous.epoch()) {
    handle_forced_claim(previous);
  }
  for (const auto* guest : {&record_.attachment(), &record_.successor().attachment()}) {
    if (!is_rebuilt && is_host_being_fenced(record_, guest->host()))
      displacing_epochs_[AttachmentId(guest->id())] = Epoch(record_.epoch());
  }
  if (is_rebuilt && is_displaced_by_lost_claim(record_.attachment()))
    restore_attachment(record_.attachment());
  if (is_rebuilt && is_displaced_by_lost_claim(record_.successor().attachment())) {
    restore_attachment(record_.successor().attachment());
  }
  if (record_.attachment().id() == previous.attachment().id()) return;
  if (is_rebuilt) {
    restore_attachment(record_.attachment());
  } else if (!is_change_allowed(previous)) {
    environment_.report_violation(
        "attachment changed without a command: volume={} from={:016x} to={:016x}", record_.name(),
        previous.attachment().id(), record_.attachment().id());
  }
  const auto superseded = attachments_.find(AttachmentId(previous.attachment().id()));
  if (superseded != attachments_.end()) superseded->second.was_superseded = true;
}

// The claim also ends a successor that the record had not named as the attachment yet.
void OwnershipChecker::handle_forced_claim(const proto::VolumeRecord& previous) {
  last_forced_claim_ = record_;
  for (const proto::Attachment& attachment :
       {previous.attachment(), record_.successor().attachment()}) {
    displacing_epochs_[AttachmentId(attachment.id())] = Epoch(record_.epoch());
  }
  mark_displaced_direct_successor();
}

// A member may store the successor before or after the claim.
void OwnershipChecker::mark_displaced_direct_successor() {
  if (last_forced_claim_.opened_epoch() + 1 != direct_successor_.reserved_epoch()) return;
  displacing_epochs_[AttachmentId(direct_successor_.attachment().id())] =
      Epoch(last_forced_claim_.epoch());
}

bool OwnershipChecker::is_displaced_by_lost_claim(const proto::Attachment& attachment) const {
  const auto entry = displacing_epochs_.find(AttachmentId(attachment.id()));
  return entry != displacing_epochs_.end() && !record_.is_forced() &&
         entry->second > Epoch(record_.opened_epoch());
}

void OwnershipChecker::restore_attachment(const proto::Attachment& attachment) {
  const auto entry = attachments_.find(AttachmentId(attachment.id()));
  if (entry == attachments_.end()) return;
  if (!entry->second.was_superseded && !is_displaced_by_lost_claim(attachment)) return;
  ++environment_.counters["record: attachment restored by a recovery"];
  entry->second.has_failed &= is_fenced_by_command(entry->first);
  entry->second.is_claim_undone = true;
}

// The guest that the fence ends is that of a running destination, if there is one.
bool OwnershipChecker::is_detach_by_fence_allowed(const proto::VolumeRecord& previous) const {
  const bool is_direct =
      is_direct_successor(AttachmentId(direct_successor_.attachment().id()), previous);
  const proto::Successor& successor = is_direct ? direct_successor_ : previous.successor();
  const proto::Attachment& destination = successor.attachment();
  const bool is_released = !previous.is_forced() && destination.id() != 0 &&
                           last_release_epoch_ == Epoch(previous.opened_epoch()) &&
                           last_release_successor_id_ == AttachmentId(destination.id());
  // A destination's takeover may find that the source had already released for its fence.
  const bool is_source_detached = last_release_epoch_ == Epoch(previous.opened_epoch()) &&
                                  last_release_successor_id_ == AttachmentId();
  if (is_source_detached && has_command(kFence, successor.source().host())) return true;
  if (is_released && has_command(kFence, destination.host())) return true;
  const bool has_running_destination = is_released && !successor.is_abort() &&
                                       attachments_.at(last_release_successor_id_).is_running;
  return has_command(kFence, previous.attachment().host()) && !has_running_destination;
}

bool OwnershipChecker::is_change_allowed(const proto::VolumeRecord& previous) const {
  const proto::Attachment& next = record_.attachment();
  const bool is_free = !previous.has_attachment() || previous.attachment().is_internal();
  if ((next.id() == 0 || next.is_internal()) && is_detach_by_fence_allowed(previous)) return true;
  if (next.id() == 0) return is_free || has_command(kDetach) || has_command(kForcedDetach);
  if (next.is_internal()) return is_free || has_command(kForcedDetach);
  if (is_direct_successor(AttachmentId(next.id()), previous)) return true;
  if (next.id() == previous.successor().attachment().id()) {
    if (previous.is_forced()) return false;
    if (previous.successor().is_abort()) return has_command(kAbort);
    if (can_write(AttachmentId(next.id())) || has_command(kMigrate, next.host())) return true;
    environment_.record_exemption("fence keeps a destination");
    return previous.fence().keeps_destination();
  }
  // A direct successor that reaches etcd but no member. Epoch 0 has no release.
  if (previous.epoch() != 0 && record_.opened_epoch() == previous.epoch() + 1 &&
      last_release_epoch_ == Epoch(previous.epoch())) {
    return AttachmentId(next.id()) == last_release_successor_id_ && !previous.is_forced() &&
           has_command(kMigrate, next.host());
  }
  return has_command(kForcedAttach, next.host()) || (is_free && has_command(kAttach, next.host()));
}

void OwnershipChecker::observe_release(const RecordHeader& release) {
  if (release.epoch < last_release_epoch_) return;
  last_release_epoch_ = release.epoch;
  last_release_successor_id_ = release.successor_id;
}

void OwnershipChecker::observe_direct_successor(const proto::Successor& successor) {
  const proto::Attachment& attachment = successor.attachment();
  if (successor.reserved_epoch() <= direct_successor_.reserved_epoch()) return;
  if (!has_command(kMigrate, attachment.host())) {
    environment_.report_violation("direct handover without a command: volume={}", record_.name());
  }
  direct_successor_ = successor;
  mark_displaced_direct_successor();
  // A later attachment that has opened its epoch keeps the higher rank.
  const size_t rank = successor.reserved_epoch() > record_.opened_epoch()
                          ? attachments_.size()
                          : attachments_.at(AttachmentId(successor.source().id())).rank;
  attachments_.try_emplace(
      AttachmentId(attachment.id()),
      AttachmentState{.rank = rank, .is_published = false, .host = attachment.host()});
}

bool OwnershipChecker::is_direct_successor(AttachmentId id,
                                           const proto::VolumeRecord& record) const {
  return id == AttachmentId(direct_successor_.attachment().id()) && !record.is_forced() &&
         direct_successor_.reserved_epoch() == record.opened_epoch() + 1;
}

void OwnershipChecker::confirm_owner(AttachmentId id) {
  const auto entry = attachments_.find(id);
  if (entry == attachments_.end()) {
    return environment_.report_violation(
        "command returned an unrecorded attachment: volume={} attachment={:016x}", record_.name(),
        id);
  }
  entry->second.is_published = true;
  entry->second.can_write = true;
  entry->second.is_running = true;
  if (!has_command(kAbort)) min_writer_rank_ = std::max(min_writer_rank_, entry->second.rank);
}

void OwnershipChecker::confirm_detach(AttachmentId id) {
  if (has_command(kAbort)) return;
  min_writer_rank_ = std::max(min_writer_rank_, attachments_.at(id).rank + 1);
}

std::vector<AttachmentId> OwnershipChecker::list_attachments_on(const std::string& host) const {
  std::vector<AttachmentId> ids;
  for (const auto& [id, attachment] : attachments_) {
    if (attachment.host == host && attachment.is_published) ids.push_back(id);
  }
  return ids;
}

bool OwnershipChecker::is_fenced(AttachmentId id, bool is_write) const {
  const AttachmentState& attachment = attachments_.at(id);
  return attachment.is_host_fenced ||
         attachment.rank < (is_write ? min_writer_rank_ : min_reader_rank_) ||
         (attachment.has_failed && !has_command(kAbort));
}

bool OwnershipChecker::is_fenced_by_command(AttachmentId id) const {
  return attachments_.contains(id) &&
         (attachments_.at(id).is_host_fenced || attachments_.at(id).rank < min_writer_rank_);
}

void OwnershipChecker::handle_success(AttachmentId id, bool is_write, bool was_fenced) {
  AttachmentState& attachment = attachments_.at(id);
  // An abort that was issued after the request started may have revived its attachment.
  if (was_fenced && is_fenced(id, is_write)) {
    environment_.report_violation(
        "ended attachment served a request: volume={} attachment={:016x} is_write={}",
        record_.name(), id, is_write);
  }
  if (!is_write) return;
  attachment.is_running = true;
  attachment.is_claim_undone = false;
  min_reader_rank_ = std::max(min_reader_rank_, attachment.rank);
  min_writer_rank_ = std::max(min_writer_rank_, attachment.rank);
}

void OwnershipChecker::handle_end(AttachmentId id) {
  const auto entry = attachments_.find(id);
  if (!can_read(id)) return;
  AttachmentState& attachment = entry->second;
  if (attachment.is_claim_undone || (attachment.was_superseded && has_command(kAbort))) return;
  const bool is_owner = id == AttachmentId(record_.attachment().id());
  const bool is_released =
      last_release_epoch_ >= Epoch(record_.opened_epoch()) && last_release_epoch_ != Epoch();
  const bool is_successor =
      id == AttachmentId(record_.successor().attachment().id()) || is_direct_successor(id, record_);
  const bool is_unrecorded_owner = is_successor && attachment.is_running && !record_.is_forced();
  if (((is_owner && !is_released) || is_unrecorded_owner) &&
      !is_host_being_fenced(record_, attachment.host)) {
    environment_.report_violation("guest failed while attached: volume={} attachment={:016x}",
                                  record_.name(), id);
  }
  attachment.has_failed |= is_owner || attachment.was_superseded;
}

}  // namespace remora::sim
