#include "replication/owner/redundancy_check.h"

namespace remora {
namespace {

constexpr Duration kInspectionTimeout = 2s;

}  // namespace

bool RedundancyCheck::is_reporting(const MemberLink& link) const {
  return link.is_counted() && (links_.get_unannounced_members() & link.bit) == 0 &&
         link.session.report && link.session.report_round >= bounds_.round;
}

// The report shows that the member has applied the commit point, and refuses earlier epochs' trims.
void RedundancyCheck::inspect_members() {
  for (const auto& link : links_) {
    if (!is_reporting(*link) || !inspected_replicas_.insert(link->address.replica_id).second) {
      continue;
    }
    proto::InspectReplicaRequest request;
    *request.mutable_replica() =
        metadata::make_replica_address(link->address.volume_id, link->member);
    auto handle_reply =
        [this, &link = *link](const absl::StatusOr<proto::InspectReplicaResponse>& response) {
          if (!response.ok()) return;
          add_coverage(link, response->report());
          const auto on_reply = on_reply_;
          on_reply();
        };
    link->channel->call(rpc::kProbeReplica, request, kInspectionTimeout,
                        link->session_lifetime.guard(lifetime_.guard(handle_reply)));
  }
}

void RedundancyCheck::add_coverage(const MemberLink& link, const proto::ReplicaReport& report) {
  auto replica = decode_replica_coverage(link.member.host(), report, bounds_.chunk_count);
  if (!replica.ok()) return;
  // A delayed trim may have counted the member that is being removed. Only a full member is known
  // to refuse it.
  if (!link.is_full()) replica->coverage.remove_through(bounds_.trim_through);
  // The added chunk stands for those of a later resize.
  replica->coverage.grow(bounds_.chunk_count + 1);
  coverages_.emplace(link.address.replica_id, *std::move(replica));
}

bool RedundancyCheck::has_all_replies() const {
  return links_.select([this](const MemberLink& link) {
    return link.is_counted() && !coverages_.contains(link.address.replica_id);
  }) == 0;
}

bool RedundancyCheck::has_three_copies() const {
  std::vector<const ReplicaCoverage*> replicas;
  for (const auto& link : links_) {
    const auto found = coverages_.find(link->address.replica_id);
    if (found != coverages_.end() && is_reporting(*link)) replicas.push_back(&found->second);
  }
  return bounds_.commit_point != Sequence() &&
         count_min_copies(replicas, bounds_.chunk_count + 1, bounds_.commit_point) >= kCopyCount;
}

}  // namespace remora
