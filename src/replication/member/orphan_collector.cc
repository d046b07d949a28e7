#include "replication/member/orphan_collector.h"

#include <spdlog/spdlog.h>

#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "replication/record/stored_record.h"

namespace remora {
namespace {

constexpr Duration kReportDelay = 2s;
// The first check collects the replicas of a deleted volume.
constexpr int kUnrecordedWarningCount = 2;

}  // namespace

void OrphanCollector::add_candidate(const Replica& replica) {
  candidates_.insert_or_assign(
      replica.get_info().id,
      Candidate{replica.get_info(), load_record(replica), replica.get_commit_point(),
                get_required_sequence(replica.get_coverage(), /*is_removed=*/false)});
  if (backoff_.is_at_min_delay() && timer_.is_running()) return;
  backoff_.reset_delay();
  timer_.start(kFirstCheckDelay, [this] { check_candidates(); });
}

void OrphanCollector::add_removed_replica(const Replica& replica, const proto::Tombstone& tombstone,
                                          Revision revision, StatusCallback done) {
  const ReplicaId id = replica.get_info().id;
  // The planner must know of a replica that has returned before it chooses one of the host's
  // stores.
  const Duration report_delay = candidates_.contains(id) ? Duration::zero() : kReportDelay;
  add_candidate(replica);
  Candidate& candidate = candidates_.at(id);
  candidate.has_lost_writes =
      has_lost_writes(candidate.stored_record, candidate.commit_point, tombstone.last_record());
  candidate.tombstone = tombstone;
  candidate.tombstone_revision = revision;
  candidate.on_deletion = std::move(done);
  candidate.report_time = host_.loop.get_time() + report_delay;
  candidate.required_sequence = get_required_sequence(replica.get_coverage(), /*is_removed=*/true);
  if (may_delete_removed_replica_without_evidence(candidate.required_sequence,
                                                  candidate.has_lost_writes)) {
    return delete_candidate(id, revision);
  }
  check_candidate(candidate);
}

void OrphanCollector::handle_heartbeat(ReplicaId id) {
  const auto entry = candidates_.find(id);
  if (entry != candidates_.end() && entry->second.tombstone_revision == 0) candidates_.erase(entry);
}

OrphanCollector::Retention OrphanCollector::get_retention(ReplicaId id) const {
  const auto entry = candidates_.find(id);
  if (entry == candidates_.end()) return Retention::kNone;
  if (entry->second.has_lost_writes) return Retention::kHasLostWrites;
  return host_.loop.get_time() < entry->second.report_time ? Retention::kNone
                                                           : Retention::kAwaitsCopies;
}

void OrphanCollector::check_candidates() {
  if (candidates_.empty()) return;
  for (const auto& [id, candidate] : candidates_) check_candidate(candidate);
  timer_.start(backoff_.take_delay(), [this] { check_candidates(); });
}

void OrphanCollector::check_candidate(const Candidate& candidate) {
  metadata::read_volume(
      host_.key_values, candidate.info.volume_id,
      lifetime_.guard([this, id = candidate.info.id,
                       revision = candidate.tombstone_revision](const auto& volume) {
        // A record that was read before the tombstone still lists the replica.
        if (candidates_.contains(id) && candidates_.at(id).tombstone_revision == revision)
          handle_record(candidates_.at(id), volume);
      }));
}

bool OrphanCollector::is_reusable(ReplicaId id) const {
  return candidates_.contains(id) && candidates_.at(id).is_reusable;
}

StatusCallback OrphanCollector::release_candidate(ReplicaId id) {
  auto entry = candidates_.extract(id);
  return entry ? std::move(entry.mapped().on_deletion) : Candidate().on_deletion;
}

void OrphanCollector::delete_candidate(ReplicaId id, Revision revision) {
  Candidate candidate = std::move(candidates_.extract(id).mapped());
  if (candidate.tombstone_revision == 0) spdlog::warn("no volume lists replica {:016x}", id);
  delete_replica_(id, candidate.tombstone_revision == 0 ? revision : candidate.tombstone_revision,
                  std::move(candidate.on_deletion));
}

void OrphanCollector::handle_record(Candidate& candidate,
                                    const absl::StatusOr<metadata::VersionedVolume>& volume) {
  const ReplicaId id = candidate.info.id;
  const proto::VersionedRecord& stored = candidate.stored_record;
  const bool has_tombstone = candidate.tombstone_revision != 0;
  if (absl::IsNotFound(volume.status()))
    return has_tombstone ? check_tombstone(id) : collect_deletion_proofs(candidate);
  if (!volume.ok() || volume->record.has_missing_proof()) return;
  candidate.has_lost_writes |= has_lost_writes(stored, candidate.commit_point, volume->record);
  candidate.is_reusable =
      !candidate.has_lost_writes &&
      may_reuse_replica(id, stored, candidate.commit_point, candidate.tombstone, *volume);
  if (candidate.has_lost_writes) return;
  if (metadata::find_member(volume->record, id) != nullptr) return remove_candidate(id);
  if (!is_replica_unlisted(id, stored, *volume)) return;
  delete_if_permitted(id, volume->record, volume->revision,
                      [through = candidate.required_sequence](EvidenceSpan evidence) {
                        return may_delete_unlisted_replica(evidence, through);
                      });
}

// An absent record shows a deletion only if etcd still has the tombstone. Otherwise a recovery may
// have omitted the volume.
void OrphanCollector::check_tombstone(ReplicaId id) {
  host_.key_values.read(metadata::get_tombstone_key(host_.host_name, id),
                        lifetime_.guard([this, id](const absl::StatusOr<KeyValue>& entry) {
                          if (!entry.ok() || !candidates_.contains(id)) return;
                          if (entry->revision != 0) return delete_candidate(id, entry->revision);
                          collect_deletion_proofs(candidates_.at(id));
                        }));
}

void OrphanCollector::collect_deletion_proofs(Candidate& candidate) {
  const proto::VersionedRecord& stored = candidate.stored_record;
  if (++candidate.unrecorded_count == kUnrecordedWarningCount) {
    spdlog::warn(
        "volume {}: etcd has no record of it, but no deletion is confirmed, so replica {:016x} "
        "is kept; run `remora metadata recover` when all hosts are up",
        stored.record().name(), candidate.info.id);
  }
  auto probe_members = [this, id = candidate.info.id, stored](const auto& result) {
    if (!result.ok() || result->current.at(0).revision != 0) return;
    if (!may_be_deleted_in_etcd(stored, result->current.at(1).revision)) return;
    // The replica may refuse a tombstone that the other members have obeyed.
    if (result->current.at(2).revision != 0) return;
    delete_if_permitted(id, stored.record(), stored.revision(), may_delete_unrecorded_replica);
  };
  host_.key_values.execute(
      metadata::make_read_transaction(
          {metadata::get_volume_key(candidate.info.volume_id), metadata::kLastDeletionKey,
           metadata::get_tombstone_key(host_.host_name, candidate.info.id)}),
      lifetime_.guard(std::move(probe_members)));
}

void OrphanCollector::delete_if_permitted(ReplicaId id, const proto::VolumeRecord& record,
                                          Revision revision, const Rule& may_delete) {
  collect_replica_evidence(
      host_, record, may_delete, lifetime_.guard([=, this](EvidenceSpan evidence) {
        if (may_delete(evidence) && candidates_.contains(id) && !candidates_.at(id).has_lost_writes)
          delete_candidate(id, revision);
      }));
}

}  // namespace remora
