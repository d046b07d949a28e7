#pragma once

#include <functional>
#include <map>
#include <set>

#include "replication/owner/member_links.h"
#include "replication/protocol/replica_evidence.h"

namespace remora {

// Collects the evidence for may_remove_incomplete_member() over the owner's links.
class RedundancyCheck {
 public:
  struct Bounds {
    uint64_t chunk_count = 0;
    Sequence commit_point;
    Sequence trim_through;  // The highest trim that this epoch has sent.
    uint64_t round = 0;     // Of the first heartbeats that carry `commit_point`.
  };

  // `on_reply` runs after each inspection, and may destroy this object.
  RedundancyCheck(MemberLinks& links, Bounds bounds, std::function<void()> on_reply)
      : links_(links), bounds_(bounds), on_reply_(std::move(on_reply)) {}

  // Call after every report. Inspects each member once, after its report of the round.
  void inspect_members();
  bool has_three_copies() const;
  bool has_all_replies() const;

 private:
  MemberLinks& links_;
  Bounds bounds_;
  std::function<void()> on_reply_;
  std::set<ReplicaId> inspected_replicas_;
  std::map<ReplicaId, ReplicaEvidence> evidence_;
  Lifetime lifetime_;
};

}  // namespace remora
