#include "replication/record/stored_record.h"

#include <algorithm>
#include <tuple>

#include "metadata/generation.h"
#include "replication/record/ownership_state.h"

namespace remora {
namespace {

// A successor opens its epoch before etcd shows it, so a claim may still name the source's.
bool does_claim_follow(const proto::VolumeRecord& claim, const proto::VolumeRecord& record) {
  return claim.opened_epoch() == record.opened_epoch() ||
         (record.has_predecessor() && !record.ends().empty() &&
          claim.opened_epoch() == record.ends().rbegin()->epoch());
}

void keep_latest_claim(const proto::VolumeRecord& record, proto::VersionedRecord& merged) {
  if (has_running_takeover(record) && does_claim_follow(record, merged.record()) &&
      record.epoch() > std::max(merged.record().epoch(), merged.claim().epoch())) {
    *merged.mutable_claim() = record;
  }
}

// Only a rollback of etcd lets two claims get the same epoch.
bool is_competing_claim(const proto::VolumeRecord& record, const proto::VolumeRecord& stored) {
  return record.epoch() == stored.epoch() && record.claim_id() != stored.claim_id();
}

// A recovery may drop a change that was never confirmed, so versions compare only within a
// generation.
bool is_same_generation(const proto::VolumeRecord& first, const proto::VolumeRecord& second) {
  return metadata::get_generation(Epoch(first.epoch())) ==
         metadata::get_generation(Epoch(second.epoch()));
}

// A claim is made from etcd's latest record, whereas a serving owner may lack a swap. The placement
// service may change the snapshots after the claim.
bool is_outdated_claim(const proto::VolumeRecord& record, const proto::VolumeRecord& stored) {
  const bool lacks_snapshot_change =
      record.snapshots_version() < stored.snapshots_version() && stored.epoch() < record.epoch();
  return has_running_takeover(record) && is_same_generation(record, stored) &&
         (record.membership_version() < stored.membership_version() || lacks_snapshot_change);
}

// A record of higher rank lacks a change to the snapshots if it is a successor's whose handover
// etcd does not show yet, or if etcd was rolled back.
void keep_newer_snapshots(const proto::VolumeRecord& source, proto::VolumeRecord& record) {
  if (!has_newer_snapshots(source, record)) return;
  *record.mutable_snapshots() = source.snapshots();
  record.set_snapshots_version(source.snapshots_version());
  record.set_snapshots_decided_through(source.snapshots_decided_through());
  record.set_snapshot_stamp(source.snapshot_stamp());
}

// A flatten is never undone, and the parent may be gone.
void keep_flatten_end(const proto::VolumeRecord& older, proto::VolumeRecord& merged) {
  if (older.lineage().has_flattened_sequence() && !merged.lineage().has_flattened_sequence())
    *merged.mutable_lineage() = older.lineage();
}

SnapshotSet make_snapshot_set(const proto::VolumeRecord& record) {
  std::vector<Sequence> sequences;
  for (const proto::Snapshot& snapshot : record.snapshots())
    sequences.emplace_back(snapshot.sequence());
  return {std::move(sequences), Sequence(record.snapshots_decided_through())};
}

// Returns whether `stored` has changed.
bool raise_commit_epoch(proto::VersionedRecord& stored, Epoch epoch) {
  if (!stored.has_record() ||
      epoch.value() <= std::max(stored.record().opened_epoch(), stored.commit_epoch()))
    return false;
  stored.set_commit_epoch(epoch.value());
  return true;
}

}  // namespace

bool is_newer_record(const proto::VersionedRecord& first, const proto::VersionedRecord& second) {
  const auto get_rank = [](const proto::VersionedRecord& copy) {
    const proto::VolumeRecord& record = copy.record();
    const bool is_open = record.opened_epoch() != 0 && !has_running_takeover(record);
    return std::tuple(record.opened_epoch(), is_open, copy.revision());
  };
  return get_rank(first) > get_rank(second);
}

// A later claim has been accepted by all but two witnesses, so a change that it lacks was never
// confirmed, and its epoch's records lack that change's stamp.
bool has_newer_snapshots(const proto::VolumeRecord& first, const proto::VolumeRecord& second) {
  return first.snapshots_version() > second.snapshots_version() &&
         first.claim_id() == second.claim_id() && is_same_generation(first, second);
}

Epoch get_last_writable_epoch(const proto::VolumeRecord& record) {
  return Epoch(std::max(record.opened_epoch(), record.successor().reserved_epoch()));
}

bool is_outdated_record(const proto::VolumeRecord& record, const proto::VersionedRecord& stored) {
  if (is_competing_claim(record, stored.record()) || is_competing_claim(record, stored.claim()) ||
      is_outdated_claim(record, stored.record())) {
    return true;
  }
  const uint64_t opened_epoch = stored.record().opened_epoch();
  // A takeover learns of a direct handover from the members' reports.
  const bool is_unrecorded_handover = opened_epoch == record.opened_epoch() + 1 &&
                                      opened_epoch == stored.direct_successor().reserved_epoch();
  return get_last_writable_epoch(record) < Epoch(opened_epoch) && !is_unrecorded_handover;
}

proto::VersionedRecord decode_label(const std::string& label) {
  proto::VersionedRecord copy;
  if (!copy.ParseFromString(label)) copy.Clear();
  return copy;
}

// Version 0.4.0 stored no `commit_epoch`. A tail proves an append of its epoch, and each append
// carries a commit point.
proto::VersionedRecord load_record(const Replica& replica) {
  proto::VersionedRecord stored = decode_label(replica.get_label());
  for (const EpochTail& tail : replica.get_tails()) raise_commit_epoch(stored, tail.epoch);
  return stored;
}

bool has_lost_writes(const proto::VersionedRecord& stored, Sequence commit_point,
                     const proto::VolumeRecord& record) {
  const uint64_t epoch = std::max(stored.record().opened_epoch(), stored.commit_epoch());
  // The epoch of a direct successor that the takeover did not find ends with its source's.
  const proto::EpochEnd* last_end = nullptr;
  for (const proto::EpochEnd& end : record.ends()) {
    if (end.epoch() <= epoch) last_end = &end;
  }
  return epoch < record.opened_epoch() && last_end != nullptr &&
         Sequence(last_end->sequence()) < commit_point;
}

proto::VersionedRecord merge_records(const proto::VersionedRecord& stored,
                                     const proto::VersionedRecord& copy) {
  const bool is_newer = is_newer_record(copy, stored);
  proto::VersionedRecord merged = is_newer ? copy : stored;
  const proto::VersionedRecord& older = is_newer ? stored : copy;
  if (older.direct_successor().reserved_epoch() > merged.record().opened_epoch()) {
    *merged.mutable_direct_successor() = older.direct_successor();
  }
  if (merged.has_record()) {
    keep_newer_snapshots(older.record(), *merged.mutable_record());
    keep_flatten_end(older.record(), *merged.mutable_record());
  }
  keep_latest_claim(older.record(), merged);
  keep_latest_claim(older.claim(), merged);
  merged.set_commit_epoch(stored.commit_epoch());
  merged.set_confirmed_boot_count(stored.confirmed_boot_count());
  return merged;
}

void store_record(Replica& replica, const proto::VersionedRecord& copy) {
  const proto::VersionedRecord stored = load_record(replica);
  if (copy.record().has_missing_proof() ||
      has_lost_writes(stored, replica.get_commit_point(), copy.record())) {
    return;
  }
  replica.grow(get_chunk_count(copy.record().size_bytes()));
  const proto::VersionedRecord merged = merge_records(stored, copy);
  replica.merge_snapshots(make_snapshot_set(merged.record()));
  const std::string label = merged.SerializeAsString();
  if (!label.empty() && label != replica.get_label()) replica.set_label(label);
}

void store_record(Replica& replica, const proto::VolumeRecord& record, int64_t revision) {
  proto::VersionedRecord copy;
  *copy.mutable_record() = record;
  copy.set_revision(revision);
  store_record(replica, copy);
}

void store_commit_epoch(Replica& replica, Epoch epoch) {
  proto::VersionedRecord stored = decode_label(replica.get_label());
  if (raise_commit_epoch(stored, epoch)) replica.set_label(stored.SerializeAsString());
}

void store_confirmation(Replica& replica, uint64_t boot_count) {
  proto::VersionedRecord stored = decode_label(replica.get_label());
  if (boot_count <= stored.confirmed_boot_count()) return;
  stored.set_confirmed_boot_count(boot_count);
  replica.set_label(stored.SerializeAsString());
}

}  // namespace remora
