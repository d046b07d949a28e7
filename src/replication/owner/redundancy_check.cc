#include "replication/owner/redundancy_check.h"

namespace remora {

// The report shows that the member has applied the commit point, and refuses earlier epochs' trims.
void RedundancyCheck::inspect_members() {
  for (const auto& link : links_) {
    if (!link->has_counted_report(bounds_.round) ||
        !inspected_replicas_.insert(link->address.replica_id).second) {
      continue;
    }
    auto handle_reply = [this, id = link->address.replica_id](std::optional<ReplicaEvidence> copy) {
      if (!copy) return;
      evidence_.emplace(id, *std::move(copy));
      const auto on_reply = on_reply_;
      on_reply();
    };
    inspect_replica(*link->channel, link->address.volume_id, link->member,
                    link->session_lifetime.guard(lifetime_.guard(handle_reply)));
  }
}

bool RedundancyCheck::has_all_replies() const {
  return links_.select([this](const MemberLink& link) {
    return link.is_counted() && !evidence_.contains(link.address.replica_id);
  }) == 0;
}

bool RedundancyCheck::has_three_copies() const {
  std::vector<ReplicaEvidence> evidence;
  for (const auto& link : links_) {
    const auto found = evidence_.find(link->address.replica_id);
    if (found != evidence_.end() && link->has_counted_report(bounds_.round))
      evidence.push_back(found->second);
  }
  return may_remove_incomplete_member(evidence, bounds_.commit_point, bounds_.trim_through,
                                      bounds_.chunk_count);
}

}  // namespace remora
