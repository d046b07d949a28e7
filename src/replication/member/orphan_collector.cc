#include "replication/member/orphan_collector.h"

#include <spdlog/spdlog.h>

#include <set>

#include "replication/protocol/replica_report.h"

namespace remora {
namespace {

// By then an owner has sent most replicas a heartbeat, which shows that they are listed.
constexpr Duration kFirstCheckDelay = 3s;
constexpr Duration kMaxCheckDelay = 60s;
constexpr Duration kProbeTimeout = 2s;
// The first check collects the replicas of a deleted volume.
constexpr int kUnrecordedWarningCount = 2;

}  // namespace

void OrphanCollector::add_candidate(Candidate candidate) {
  const ReplicaId id = candidate.info.id;
  candidates_.insert_or_assign(id, std::move(candidate));
  check_delay_ = kFirstCheckDelay;
  timer_.start(check_delay_, [this] { check_candidates(); });
}

void OrphanCollector::check_candidates() {
  if (candidates_.empty()) return;
  for (const auto& [id, candidate] : candidates_) {
    metadata::read_volume(host_.key_values, candidate.info.volume_id,
                          lifetime_.guard([this, id](const auto& volume) {
                            if (candidates_.contains(id)) handle_record(candidates_.at(id), volume);
                          }));
  }
  timer_.start(check_delay_, [this] { check_candidates(); });
  check_delay_ = std::min(2 * check_delay_, kMaxCheckDelay);
}

void OrphanCollector::handle_record(Candidate& candidate,
                                    const absl::StatusOr<metadata::VersionedVolume>& volume) {
  const ReplicaId id = candidate.info.id;
  const proto::VersionedRecord& stored = candidate.stored_record;
  if (absl::IsNotFound(volume.status())) {
    if (++candidate.unrecorded_count == kUnrecordedWarningCount) {
      spdlog::warn(
          "volume {}: etcd has no record of it, but no deletion is confirmed, so replica {:016x} "
          "is kept; run `remora metadata recover` when all hosts are up",
          stored.record().name(), id);
    }
    // A member without a replica may never have created it, so only a deletion marker counts.
    return collect_proofs(
        id, stored.record(), stored.revision(), kCopyCount - 1,
        [](const auto& response) { return response.ok() && response->is_deleted(); });
  }
  if (!volume.ok() || volume->record.has_missing_proof()) return;
  if (metadata::find_member(volume->record, id) != nullptr) return remove_candidate(id);
  if (volume->revision < stored.revision() ||
      volume->record.opened_epoch() < stored.record().opened_epoch()) {
    return;
  }
  collect_proofs(id, volume->record, volume->revision, kCopyCount,
                 [through = candidate.highest_sequence](const auto& response) {
                   if (!response.ok() || response->is_deleted()) return false;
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
                 if (state->hosts.size() < host_count || candidates_.erase(id) == 0) return;
                 spdlog::warn("no volume lists replica {:016x}", id);
                 delete_replica_(id, revision);
               }));
  }
}

}  // namespace remora
