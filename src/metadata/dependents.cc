#include "metadata/dependents.h"

#include <algorithm>

#include "metadata/clones.h"
#include "metadata/generation.h"
#include "metadata/unproven_records.h"

namespace remora::metadata {

void DependentIndex::add_volume(const proto::VolumeRecord& record) {
  for (const proto::Ancestor& ancestor : get_required_ancestors(record)) {
    Dependents& dependents = dependents_[ancestor.snapshot_id()];
    if (dependents.volume_ids.insert(record.id()).second) dependents.digest ^= record.id();
  }
}

void DependentIndex::remove_volume(const proto::VolumeRecord& record) {
  for (const proto::Ancestor& ancestor : get_required_ancestors(record)) {
    Dependents& dependents = dependents_[ancestor.snapshot_id()];
    if (dependents.volume_ids.erase(record.id()) != 0) dependents.digest ^= record.id();
    if (dependents.volume_ids.empty()) dependents_.erase(ancestor.snapshot_id());
  }
}

uint64_t DependentIndex::get_digest(uint64_t snapshot_id) const {
  const auto entry = dependents_.find(snapshot_id);
  return entry == dependents_.end() ? 0 : entry->second.digest;
}

uint64_t DependentIndex::find_next_dependent(uint64_t snapshot_id, uint64_t previous_id) const {
  const auto entry = dependents_.find(snapshot_id);
  if (entry == dependents_.end()) return 0;
  const auto next = entry->second.volume_ids.upper_bound(previous_id);
  return next == entry->second.volume_ids.end() ? 0 : *next;
}

// A deletion begins only without dependents, but a cache may still have one.
uint64_t DependentIndex::compute_total_digest(const proto::Snapshot& snapshot) const {
  if (snapshot.deletion_id() != 0) return 0;
  return get_digest(snapshot.id()) ^ snapshot.missing_dependents_digest();
}

bool DependentIndex::has_current_digests(const proto::VolumeRecord& record) const {
  return std::ranges::all_of(record.snapshots(), [this](const proto::Snapshot& snapshot) {
    return snapshot.dependents_digest() == compute_total_digest(snapshot);
  });
}

void DependentIndex::update_digests(proto::VolumeRecord& record) const {
  for (proto::Snapshot& snapshot : *record.mutable_snapshots())
    snapshot.set_dependents_digest(compute_total_digest(snapshot));
}

bool has_dependents(const proto::VolumeRecord& record) {
  return std::ranges::any_of(record.snapshots(), &proto::Snapshot::dependents_digest);
}

// An unproven record may lack changes of its source's generation.
proto::Tombstone::DependentsCheck make_dependents_check(const proto::VolumeRecord& record) {
  proto::Tombstone::DependentsCheck check;
  check.set_epoch(is_data_proven(record) ? record.epoch() : record.missing_proof().source_epoch());
  check.set_snapshots_version(record.snapshots_version());
  return check;
}

uint64_t get_checked_version(const proto::Tombstone::DependentsCheck& check, int64_t revision) {
  const bool is_same_generation = get_generation(Epoch(check.epoch())) == get_generation(revision);
  return is_same_generation ? check.snapshots_version() : 0;
}

uint64_t get_checked_version(const proto::VolumeRecord& record, int64_t revision) {
  return get_checked_version(make_dependents_check(record), revision);
}

bool has_checked_dependents(const proto::VolumeRecord& stored,
                            const proto::VolumeDeletion& deletion) {
  proto::Tombstone tombstone;
  proto::Tombstone::DependentsCheck& check = *tombstone.mutable_dependents_check();
  check.set_epoch(get_first_epoch(get_generation(deletion.revision())).value());
  check.set_snapshots_version(deletion.checked_snapshots_version());
  return check.snapshots_version() != 0 && !has_unchecked_dependents(stored, tombstone);
}

// Each change of a digest raises `snapshots_version`, and a proven record of a later generation has
// every confirmed change. The removal of a member needs other copies, so it destroys no snapshot.
bool has_unchecked_dependents(const proto::VolumeRecord& stored,
                              const proto::Tombstone& tombstone) {
  if (tombstone.has_last_record() || !has_dependents(stored)) return false;
  const auto get_rank = [](const auto& source) {
    return std::pair(get_generation(Epoch(source.epoch())), source.snapshots_version());
  };
  return get_rank(tombstone.dependents_check()) < get_rank(stored);
}

}  // namespace remora::metadata
