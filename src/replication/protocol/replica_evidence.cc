#include "replication/protocol/replica_evidence.h"

#include "base/parallel.h"

namespace remora {
namespace {

constexpr Duration kInspectionTimeout = 2s;

}  // namespace

void inspect_replica(rpc::Channel& channel, VolumeId volume_id, const proto::Member& member,
                     Callback<void(std::optional<ReplicaEvidence>)> done) {
  proto::InspectReplicaRequest request;
  *request.mutable_replica() = metadata::make_replica_address(volume_id, member);
  request.set_reports_deletion(true);
  channel.call(rpc::kProbeReplica, request, kInspectionTimeout,
               [member, done = std::move(done)](const auto& response) mutable {
                 if (!response.ok()) return done(std::nullopt);
                 const auto report = ReplicaReport::decode(response->report());
                 if (!report.ok()) return done(std::nullopt);
                 done(ReplicaEvidence{member, *report, response->is_deleted(), response->report()});
               });
}

void collect_replica_evidence(const HostContext& host, const proto::VolumeRecord& record,
                              Callback<bool(EvidenceSpan)> is_sufficient,
                              Callback<void(EvidenceSpan)> done) {
  struct Collection {
    void finish() {
      if (done) std::exchange(done, {})(evidence);
    }

    Callback<bool(EvidenceSpan)> is_sufficient;
    Callback<void(EvidenceSpan)> done;
    std::vector<ReplicaEvidence> evidence{};
  };
  const auto collection = std::make_shared<Collection>(std::move(is_sufficient), std::move(done));
  const auto inspect_member = [&](const proto::Member& member, const auto& count_member) {
    inspect_replica(*host.share_channel(member, rpc::TrafficClass::kCopy), VolumeId(record.id()),
                    member, [collection, count_member](std::optional<ReplicaEvidence> copy) {
                      if (copy) collection->evidence.push_back(*std::move(copy));
                      if (collection->is_sufficient(collection->evidence)) collection->finish();
                      count_member();
                    });
  };
  run_in_parallel(record.members(), inspect_member, [collection] { collection->finish(); });
}

}  // namespace remora
