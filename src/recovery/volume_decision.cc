#include "recovery/volume_decision.h"

#include <algorithm>

#include "metadata/clones.h"
#include "metadata/dependents.h"
#include "metadata/generation.h"
#include "metadata/keys.h"
#include "metadata/snapshots.h"
#include "metadata/volume_records.h"
#include "replication/record/record_changes.h"

namespace remora::recovery {
namespace {

using enum VolumeDecision::Outcome;

template <class Predicate>
void remove_members(proto::VolumeRecord& record, Predicate is_removed) {
  auto& members = *record.mutable_members();
  members.erase(std::remove_if(members.begin(), members.end(), is_removed), members.end());
}

bool is_in_etcd(const RecoveryFacts& facts, const proto::VolumeRecord& record) {
  return facts.etcd.contains(metadata::get_volume_key(VolumeId(record.id())));
}

int64_t count_unsurveyed_hosts(const RecoveryFacts& facts, const proto::VolumeRecord& record) {
  std::set<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    if (!facts.scope.has_surveyed_host(member.host()) &&
        !facts.removed_hosts.contains(member.host())) {
      hosts.insert(member.host());
    }
  }
  return std::ssize(hosts);
}

// Within one generation, only a deletion removes a record.
bool has_etcd_continued_backup(const RecoveryFacts& facts) {
  const KeyValue deletion = find_entry(facts.etcd, metadata::kLastDeletionKey);
  return deletion.value != kNoDeletionValue && deletion.revision > facts.backup_revision &&
         metadata::get_generation(deletion.revision) ==
             metadata::get_generation(facts.backup_revision);
}

// For a volume without a recorded deletion, of which no replica was found. One that has been
// attached has had three replicas, and one that has not has no data.
VolumeDecision::Outcome decide_volume_without_replicas(const RecoveryFacts& facts,
                                                       const proto::VolumeRecord& record,
                                                       bool is_proven, bool is_name_used) {
  if (!is_in_etcd(facts, record) && has_etcd_continued_backup(facts)) return kDeleted;
  const auto has_marker = [&](const auto& member) {
    return facts.scope.has_deletion_marker(member);
  };
  const auto lacks_store = [&](const auto& member) { return !facts.scope.has_store(member); };
  bool is_dropped = false;
  if (record.opened_epoch() == 0) {
    is_dropped = is_name_used || record.members_size() < kCopyCount ||
                 std::ranges::any_of(record.members(), has_marker);
  } else {
    // Stores that a surveyed host lacks were replaced, so no host can bring them back.
    const bool is_outdated = !is_proven && (facts.has_loss || !is_in_etcd(facts, record)) &&
                             count_unsurveyed_hosts(facts, record) == 0;
    is_dropped = is_outdated || std::ranges::count_if(record.members(), lacks_store) < kCopyCount;
  }
  if (!is_dropped) return kRestored;
  return is_proven ? kDeleted : kOmitted;
}

// Three unsurveyed members may have served the volume since a recovery that lacked its deletion. A
// single one may complete the proof that the members have refused it.
bool is_deletion_final(const RecoveryFacts& facts, const proto::VolumeRecord& record) {
  return count_unsurveyed_hosts(facts, record) <
         (metadata::has_dependents(record) ? 1 : kCopyCount);
}

// A failed `volume clone` can leave replicas that an earlier recovery has not surveyed, and no
// digest that protects their parent. Such a clone has no data, and is unreadable without its
// parent.
bool is_unopened_clone_of_deleted_parent(const RecoveryFacts& facts,
                                         const proto::VolumeRecord& record) {
  const proto::Ancestor* parent = metadata::find_required_parent(record);
  if (parent == nullptr || record.opened_epoch() != 0 || is_in_etcd(facts, record)) return false;
  const VolumeId parent_id(parent->volume_id());
  const bool is_deleted = facts.deletions.contains(parent_id);
  if (!facts.volumes.contains(parent_id)) return is_deleted && !facts.scope.may_lack_volumes();
  const proto::VersionedRecord& source = facts.volumes.at(parent_id).get_newest_copy();
  if (is_deleted) return is_deletion_final(facts, source.record());
  if (!source.has_record() || facts.scope.find_missing_data_proof(source)) return false;
  const proto::Snapshot* snapshot = metadata::find_snapshot(source.record(), parent->snapshot_id());
  return snapshot == nullptr || snapshot->deletion_id() != 0;
}

// A removal waits until three hosts have stored the record before it, so the newest record lacks at
// most one. With more deletions it is outdated, and a takeover must not trust its other members.
void apply_last_removal(const SurveyScope& scope, proto::VolumeRecord& record) {
  std::vector<ReplicaId> ids;
  for (const proto::Member& member : record.members()) {
    if (scope.has_deletion_marker(member)) ids.emplace_back(member.replica_id());
  }
  if (ids.size() == 1 && record.members_size() > kCopyCount) remove_member(record, ids.front());
}

// True if a surveyed member has every write whose commit has counted an excluded member.
bool covers_excluded_members(const SurveyScope& scope, const Remains& volume,
                             const proto::VolumeRecord& record) {
  return std::ranges::any_of(volume.get_replicas(), [&](const Remains::Replica& replica) {
    const proto::Member* member = metadata::find_member(record, ReplicaId(replica.state->id()));
    return member != nullptr && scope.is_surveyed(*member) &&
           replica.state->complete_through() >= record.committed_sequence();
  });
}

// Such a member may hold other writes under the sequences that the volume will now reuse. Fails if
// they are on three hosts, because the others may then lack any write of the past.
bool abandon_unsurveyed_members(const SurveyScope& scope, const Remains& volume,
                                proto::VolumeRecord& record) {
  proto::VolumeRecord accepted = record;
  apply_last_removal(scope, accepted);
  if (covers_excluded_members(scope, volume, record)) {
    remove_members(accepted, [&](const proto::Member& member) {
      return member.is_excluded() && !scope.is_surveyed(member);
    });
  }
  if (std::ssize(scope.list_unsurveyed_members(accepted)) >= kCopyCount) return false;
  const auto is_surveyed = [&](const auto& member) { return scope.is_surveyed(member); };
  if (std::ranges::none_of(accepted.members(), is_surveyed)) return false;
  // A member whose store was replaced stays listed until the repair, like any lost member.
  remove_members(accepted, [&](const proto::Member& member) {
    const bool is_lost = scope.has_surveyed_host(member.host()) && !scope.has_store(member);
    return !is_surveyed(member) && !is_lost;
  });
  for (proto::Member& member : *accepted.mutable_members()) member.set_is_excluded(false);
  record = std::move(accepted);
  return true;
}

// A replica stores a record that lists it before it counts, so a newer one has removed those that
// it omits. One that is ahead of every member contradicts that, and is left to its host's
// OrphanCollector.
std::vector<Remains::Replica> list_removed_replicas(const proto::VolumeRecord& record,
                                                    const Remains& volume) {
  const auto is_listed = [&](const proto::Inventory::Replica& state) {
    return metadata::find_member(record, ReplicaId(state.id())) != nullptr;
  };
  uint64_t commit_point = 0;
  for (const auto& [host, state] : volume.get_replicas()) {
    if (is_listed(*state)) commit_point = std::max(commit_point, state->commit_point());
  }
  std::vector<Remains::Replica> replicas = volume.get_replicas();
  std::erase_if(replicas, [&](const Remains::Replica& replica) {
    return is_listed(*replica.state) || replica.state->commit_point() > commit_point;
  });
  return replicas;
}

}  // namespace

VolumeDecision decide_volume(const RecoveryFacts& facts, const Remains& volume,
                             const std::set<std::string>& used_names) {
  VolumeDecision decision{.record = volume.make_record()};
  proto::VolumeRecord& record = decision.record;
  const proto::VersionedRecord& source = volume.get_newest_copy();
  std::optional<proto::MissingProof> missing_proof = facts.scope.find_missing_data_proof(source);
  remove_members(record, [&](const proto::Member& member) {
    return facts.has_tombstone(member.host(), member.replica_id());
  });
  const bool is_name_used = used_names.contains(record.name());
  if (!volume.is_record_sufficient()) {
    decision.outcome = kUnrecoverable;
  } else if (!source.has_record()) {
    decision.outcome = kUnknown;
  } else if (facts.deletions.contains(VolumeId(record.id()))) {
    decision.outcome = kDeleted;
    if (is_deletion_final(facts, record)) decision.obsolete_replicas = volume.get_replicas();
  } else if (volume.get_replicas().empty()) {
    decision.outcome = decide_volume_without_replicas(facts, record, !missing_proof, is_name_used);
  }
  if (decision.outcome == kRestored && is_unopened_clone_of_deleted_parent(facts, record)) {
    decision.outcome = missing_proof ? kOmitted : kDeleted;
    if (!missing_proof) decision.obsolete_replicas = volume.get_replicas();
  }
  if (decision.outcome != kRestored) return decision;

  decision.is_renamed = is_name_used;
  if (is_name_used) rename_volume(record);
  const bool is_accepted = facts.declarations.accepted_volumes.contains(record.name());
  if (missing_proof && is_accepted && abandon_unsurveyed_members(facts.scope, volume, record))
    missing_proof.reset();
  if (!missing_proof) {
    apply_last_removal(facts.scope, record);
    volume.apply_later_changes(record);
    decision.obsolete_replicas = list_removed_replicas(record, volume);
    if (!is_accepted) missing_proof = facts.scope.find_missing_attachment_proof(record);
  }
  if (missing_proof) {
    missing_proof->set_source_revision(source.revision());
    missing_proof->set_source_epoch(record.epoch());
    *record.mutable_missing_proof() = *std::move(missing_proof);
  }
  return decision;
}

}  // namespace remora::recovery
