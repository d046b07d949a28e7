#include "recovery/volume_remains.h"

#include <algorithm>

#include "base/check.h"
#include "metadata/generation.h"
#include "metadata/volume_records.h"
#include "replication/record/ownership_state.h"
#include "replication/record/record_changes.h"
#include "replication/record/stored_record.h"

namespace remora::recovery {
namespace {

// With a dot and the volume's id, a name has 63 characters.
constexpr size_t kRenamedPrefixLength = 46;

std::string get_rename_suffix(const proto::VolumeRecord& record) {
  return fmt::format(".{:016x}", record.id());
}

// Members are not told of a detach, but they have its release.
void apply_committed_detach(proto::VolumeRecord& record, const proto::Inventory::Replica& state) {
  const proto::Release& release = state.release();
  if (has_open_epoch(record) && release.epoch() == record.epoch() && release.successor_id() == 0 &&
      release.sequence() <= state.commit_point()) {
    record_detach(record, Sequence(release.sequence()), /*needs_repair=*/true);
  }
}

// A spare that an unfinished takeover has promoted refuses trims for good.
void apply_promotion(proto::VolumeRecord& record, const proto::Inventory::Replica& state) {
  for (proto::Member& member : *record.mutable_members()) {
    if (member.replica_id() == state.id() && member.role() == proto::ROLE_SPARE &&
        state.is_promoted()) {
      member.set_role(proto::ROLE_INCOMING);
    }
  }
}

// A claim has ended the previous attachment, and its takeover may have finished on other members.
// Only its attachment and its fence are used, because it may have been made from an outdated member
// list.
void apply_claim(proto::VolumeRecord& record, const proto::VolumeRecord& claim) {
  if (claim.attachment().id() == record.attachment().id()) return add_fence(record, claim.fence());
  const bool is_successor =
      !claim.is_forced() && claim.attachment().id() == claim.successor().attachment().id();
  if (is_successor) *record.mutable_successor() = claim.successor();
  if (!is_successor && !claim.is_forced()) return;  // The owner's, which a detach has ended.
  // The members lack the end of an import or rollback, and the claim may stem from an older record.
  if (record.is_importing() && !claim.attachment().is_internal() &&
      claim.attachment().transfer_id() == 0) {
    return add_fence(record, claim.fence());
  }
  REMORA_CHECK(claim_epoch(record, claim.attachment(),
                           is_successor ? ClaimKind::kRecovery : ClaimKind::kForcedAttach)
                   .ok());
  add_fence(record, claim.fence());
}

}  // namespace

void rename_volume(proto::VolumeRecord& record) {
  record.set_name(record.name().substr(0, kRenamedPrefixLength) + get_rename_suffix(record));
}

void Remains::add_record(proto::VersionedRecord copy) {
  proto::VolumeRecord& record = *copy.mutable_record();
  last_generation_ =
      std::max(last_generation_, metadata::get_generation(metadata::get_last_revision(copy)));
  // An unproven record keeps the rank of the copy from which it was made.
  if (record.has_missing_proof()) {
    copy.set_revision(record.missing_proof().source_revision());
    record.set_epoch(std::max(record.missing_proof().source_epoch(), record.opened_epoch()));
    record.clear_missing_proof();
  }
  last_revision_ = std::max(last_revision_, metadata::get_last_revision(copy));
  size_bytes_ = std::max(size_bytes_, record.size_bytes());
  if (record.name().ends_with(get_rename_suffix(record))) new_name_ = record.name();
  newest_ = merge_records(newest_, copy);
}

void Remains::add_generation(const proto::Generation& generation) {
  if (generation.number() != 0 && metadata::get_generation(last_revision_) == generation.number())
    generation_ids_.insert(generation.id());
}

void Remains::add_replica(Replica replica) {
  replicas_.push_back(replica);
  if (!replica.state->has_record()) return;
  add_record(replica.state->record());
  if (metadata::get_generation(metadata::get_last_revision(replica.state->record())) != 0)
    generation_ids_.insert(replica.state->generation_id());
}

bool Remains::precedes_deletion(const proto::VolumeDeletion& deletion) const {
  return last_revision_ < deletion.revision() &&
         std::ranges::all_of(
             generation_ids_,
             [&](uint64_t id) { return std::ranges::count(deletion.generation_ids(), id) != 0; });
}

bool Remains::is_record_sufficient() const {
  const proto::VolumeRecord& record = newest_.record();
  return std::ranges::all_of(replicas_, [&](const Replica& replica) {
    const proto::Inventory::Replica& state = *replica.state;
    return Epoch(state.last_written_epoch()) <= get_last_writable_epoch(record) &&
           (state.has_record() || state.commit_point() + state.last_written_epoch() == 0 ||
            metadata::find_member(record, ReplicaId(state.id())) != nullptr);
  });
}

proto::VolumeRecord Remains::make_record() const {
  proto::VolumeRecord record = newest_.record();
  record.set_size_bytes(size_bytes_);
  if (!new_name_.empty()) record.set_name(new_name_);
  return record;
}

void Remains::apply_later_changes(proto::VolumeRecord& record) const {
  for (const Replica& replica : replicas_) {
    apply_committed_detach(record, *replica.state);
    apply_promotion(record, *replica.state);
  }
  if (newest_.has_claim()) apply_claim(record, newest_.claim());
}

}  // namespace remora::recovery
