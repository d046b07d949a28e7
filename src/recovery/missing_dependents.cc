#include "recovery/missing_dependents.h"

#include "metadata/dependents.h"
#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "metadata/keys.h"
#include "metadata/snapshots.h"

namespace remora::recovery {
namespace {

using enum VolumeDecision::Outcome;

// Returns an empty record if etcd has none.
proto::VolumeRecord find_etcd_record(const RecoveryFacts& facts, VolumeId id) {
  return metadata::decode_value<proto::VolumeRecord>(
             find_entry(facts.etcd, metadata::get_volume_key(id)))
      .value_or(proto::VolumeRecord());
}

class DependentAudit {
 public:
  DependentAudit(const RecoveryFacts& facts, const std::map<VolumeId, VolumeDecision>& decisions)
      : facts_(facts), generation_(find_generation(facts.etcd).number()) {
    for (const auto& [id, deletion] : facts.deletions) resolved_ids_.insert(id.value());
    for (const auto& [id, decision] : decisions) {
      if (decision.outcome == kRestored) restored_.add_volume(decision.record);
      if (decision.outcome == kRestored || decision.outcome == kDeleted) {
        resolved_ids_.insert(id.value());
      } else {
        omitted_.add_volume(decision.record);
      }
    }
  }

  // `previous` is etcd's record of the volume.
  uint64_t compute_missing_digest(const proto::VolumeRecord& record,
                                  const proto::Snapshot& snapshot,
                                  const proto::VolumeRecord& previous) const {
    if (snapshot.dependents_digest() == 0) return 0;
    const uint64_t difference = snapshot.dependents_digest() ^ restored_.get_digest(snapshot.id());
    // The digest lags each creation, flatten and deletion of a clone.
    if (resolved_ids_.contains(difference)) return 0;
    const proto::Snapshot* listed = metadata::find_snapshot(previous, snapshot.id());
    if (listed == nullptr) return difference;
    if (listed->missing_dependents_digest() != 0) {
      // The operator accepts only what an earlier recovery has reported, and one thing at a time.
      const bool is_accepted = facts_.declarations.accepted_volumes.contains(record.name()) &&
                               previous.has_missing_proof() == record.has_missing_proof();
      return is_accepted ? 0 : difference;
    }
    // An etcd with the last digest has each of its volumes, unless a recovery has not finished.
    const bool is_etcd_complete = metadata::has_same_snapshots(previous, record) &&
                                  metadata::get_generation(Epoch(previous.epoch())) == generation_;
    return is_etcd_complete && omitted_.get_digest(snapshot.id()) == 0 ? 0 : difference;
  }

 private:
  const RecoveryFacts& facts_;
  const uint64_t generation_;  // Of etcd.
  metadata::DependentIndex restored_;
  metadata::DependentIndex omitted_;
  std::set<uint64_t> resolved_ids_;  // Of the restored and the deleted volumes.
};

}  // namespace

void mark_missing_dependents(const RecoveryFacts& facts,
                             std::map<VolumeId, VolumeDecision>& decisions) {
  const DependentAudit audit(facts, decisions);
  for (auto& [id, decision] : decisions) {
    if (decision.outcome != kRestored || decision.record.snapshots().empty()) continue;
    const proto::VolumeRecord previous = find_etcd_record(facts, id);
    for (proto::Snapshot& snapshot : *decision.record.mutable_snapshots()) {
      snapshot.set_missing_dependents_digest(
          audit.compute_missing_digest(decision.record, snapshot, previous));
    }
  }
}

}  // namespace remora::recovery
