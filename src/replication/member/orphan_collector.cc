#include "replication/member/orphan_collector.h"

#include <spdlog/spdlog.h>

#include <set>

#include "metadata/generation.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "replication/record/replica_report.h"
#include "replication/record/stored_record.h"

namespace remora {
namespace {

// By then an owner has sent most replicas a heartbeat, which shows that they are listed.
constexpr Duration kFirstCheckDelay = 3s;
constexpr Duration kMaxCheckDelay = 60s;
constexpr Duration kProbeTimeout = 2s;
// The first check collects the replicas of a deleted volume.
constexpr int kUnrecordedWarningCount = 2;
// The placement service admits no copy beyond this share of a store.
constexpr uint64_t kMaxRetentionPercent = 80;

}  // namespace

void OrphanCollector::add_candidate(const Replica& replica) {
  candidates_.insert_or_assign(
      replica.get_info().id,
      Candidate{replica.get_info(), load_record(replica), replica.get_commit_point(),
                replica.get_coverage().get_highest_sequence()});
  if (std::exchange(check_delay_, kFirstCheckDelay) != kFirstCheckDelay || !timer_.is_running())
    timer_.start(check_delay_, [this] { check_candidates(); });
}

void OrphanCollector::add_removed_replica(const Replica& replica,
                                          const proto::VolumeRecord& last_record, Revision revision,
                                          StatusCallback done) {
  const ReplicaId id = replica.get_info().id;
  add_candidate(replica);
  Candidate& candidate = candidates_.at(id);
  candidate.has_lost_writes =
      has_lost_writes(candidate.stored_record, candidate.commit_point, last_record);
  candidate.tombstone_revision = revision;
  candidate.on_deletion = std::move(done);
  candidate.report_time = host_.loop.get_time() + kProbeTimeout;
  // An owner may remove a partial copy although no three members are complete.
  candidate.required_sequence = replica.get_coverage().get_complete_through();
  if (candidate.required_sequence == Sequence() && !candidate.has_lost_writes)
    return delete_candidate(id, revision);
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
  timer_.start(check_delay_, [this] { check_candidates(); });
  check_delay_ = std::min(2 * check_delay_, kMaxCheckDelay);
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

bool OrphanCollector::has_space_for_another_copy(const Candidate& candidate) const {
  const StoreUsage usage = store_.get_usage();
  const uint64_t live_bytes =
      usage.live_bytes + std::max(candidate.member_bytes,
                                  store_.find_replica(candidate.info.id)->estimate_live_bytes());
  return usage.has_space_for_copies() &&
         live_bytes <= usage.capacity_bytes / 100 * kMaxRetentionPercent;
}

// True if `record` lists a new member in this store, which cannot become a copy beside the replica,
// and no copy to another store.
bool OrphanCollector::is_blocking_repair(const Candidate& candidate,
                                         const proto::VolumeRecord& record) const {
  bool is_store_listed = false;
  for (const proto::Member& member : record.members()) {
    const bool is_local = StoreId(member.store_id()) == store_.get_watermark().store_id;
    if (!is_local && member.role() == proto::ROLE_INCOMING && !member.is_excluded()) return false;
    is_store_listed |= is_local;
  }
  return is_store_listed && !has_space_for_another_copy(candidate);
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
  if (candidate.has_lost_writes) return;
  if (metadata::find_member(volume->record, id) != nullptr) return remove_candidate(id);
  if (volume->revision < stored.revision() ||
      volume->record.opened_epoch() < stored.record().opened_epoch()) {
    return;
  }
  collect_copy_proofs(id, *volume, kCopyCount, candidate.required_sequence);
  // Later writes have only two copies until the repair. Without any, the replica is the third copy.
  if (has_tombstone && is_blocking_repair(candidate, volume->record)) {
    collect_copy_proofs(id, *volume, kCopyCount - 1,
                        store_.find_replica(id)->get_coverage().get_highest_sequence() + 1);
  }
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
  // A recovery may have omitted a volume of an earlier generation, and removals leave markers too.
  auto probe_members = [this, id = candidate.info.id, stored](const auto& result) {
    if (!result.ok() || result->current.at(0).revision != 0) return;
    const Revision deletion_revision = result->current.at(1).revision;
    if (deletion_revision <= stored.revision() || metadata::get_generation(deletion_revision) !=
                                                      metadata::get_generation(stored.revision())) {
      return;
    }
    // A member without a replica may never have created it, so only a deletion marker counts.
    collect_proofs(id, stored.record(), stored.revision(), kCopyCount - 1,
                   [](const auto& response) { return response.ok() && response->is_deleted(); });
  };
  host_.key_values.execute(
      metadata::make_read_transaction(
          {metadata::get_volume_key(candidate.info.volume_id), metadata::kLastDeletionKey}),
      lifetime_.guard(std::move(probe_members)));
}

void OrphanCollector::collect_copy_proofs(ReplicaId id, const metadata::VersionedVolume& volume,
                                          size_t host_count, Sequence through) {
  collect_proofs(id, volume.record, volume.revision, host_count,
                 [this, id, through](const auto& response) {
                   if (!response.ok() || response->is_deleted() || !candidates_.contains(id))
                     return false;
                   uint64_t& member_bytes = candidates_.at(id).member_bytes;
                   member_bytes = std::max(member_bytes, response->live_bytes());
                   const auto report = ReplicaReport::decode(response->report());
                   return report.ok() && report->get_complete_through() >= through;
                 });
}

void OrphanCollector::collect_proofs(ReplicaId id, const proto::VolumeRecord& record,
                                     Revision revision, size_t host_count, Proof proof) {
  struct State {
    Proof proof;
    std::set<std::string> hosts;
  };
  const auto state = std::make_shared<State>(std::move(proof));
  for (const proto::Member& member : record.members()) {
    proto::InspectReplicaRequest request;
    *request.mutable_replica() = metadata::make_replica_address(VolumeId(record.id()), member);
    request.set_reports_deletion(true);
    host_.share_channel(member, rpc::TrafficClass::kCopy)
        ->call(rpc::kProbeReplica, request, kProbeTimeout,
               lifetime_.guard([=, this, host = member.host()](const auto& response) {
                 if (state->proof(response)) state->hosts.insert(host);
                 if (state->hosts.size() >= host_count && candidates_.contains(id) &&
                     !candidates_.at(id).has_lost_writes) {
                   delete_candidate(id, revision);
                 }
               }));
  }
}

}  // namespace remora
