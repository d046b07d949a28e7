#include "simulation/checkers/witness_checker.h"

namespace remora::sim {

void WitnessChecker::handle_record_change(const metadata::VersionedVolume& volume,
                                          bool is_rebuilt) {
  if (is_rebuilt) {
    provable_records_.clear();
    stored_revisions_.clear();
  }
  provable_records_.push_back(volume);
}

void WitnessChecker::observe_stored_record(ReplicaId replica, Revision revision) {
  stored_revisions_[replica] = std::max(stored_revisions_[replica], revision);
}

// Restates the rule of docs/replication.md, so that a change of the product's does not weaken it.
bool WitnessChecker::is_provable(const metadata::VersionedVolume& volume) {
  const proto::VolumeRecord& record = volume.record;
  std::set<std::string_view> witness_hosts;
  std::set<std::string_view> unseen_hosts;
  for (const proto::Member& member : record.members()) {
    if (member.is_witness()) witness_hosts.insert(member.host());
    if (member.is_excluded() && !member.is_witness() && record.witness_quorum() != 0) continue;
    if (stored_revisions_[ReplicaId(member.replica_id())] > volume.revision ||
        environment_.damaged_hosts.contains(member.host()))
      unseen_hosts.insert(member.host());
  }
  const size_t majority = std::min<size_t>((witness_hosts.size() / 2) + 1, 3);
  return unseen_hosts.size() < (record.is_shrinking() ? 2 : majority);
}

bool WitnessChecker::are_holders_announced(const std::set<ReplicaId>& holders, Sequence sequence) {
  provable_records_.remove_if([this](const auto& volume) { return !is_provable(volume); });
  for (const auto& [record, revision] : provable_records_) {
    std::set<std::string_view> hosts;
    // A request is acknowledged with its last record, and a member may be excluded after its first.
    const bool precedes_exclusions = sequence <= Sequence(record.committed_sequence());
    for (const proto::Member& member : record.members()) {
      if ((!member.is_excluded() || precedes_exclusions) &&
          holders.contains(ReplicaId(member.replica_id())))
        hosts.insert(member.host());
    }
    // A later exclusion or removal leaves fewer, but the latest membership has counted three.
    if (hosts.size() < kCopyCount &&
        record.membership_version() != provable_records_.back().record.membership_version()) {
      return false;
    }
  }
  return true;
}

}  // namespace remora::sim
