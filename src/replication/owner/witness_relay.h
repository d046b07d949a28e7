#pragma once

#include <set>

#include "replication/owner/heartbeats.h"

namespace remora {

// Sends the heartbeats of failed witnesses through the hosts of streaming members, so that an owner
// which has lost its links to them can still announce new members. The witness applies its usual
// rules. Its reply proves only that it has stored the record, and counts toward no commit or lease.
class WitnessRelay {
 public:
  WitnessRelay(MemberLinks& links, Heartbeats& heartbeats, Heartbeats::Listener& listener)
      : links_(links), heartbeats_(heartbeats), listener_(listener) {}

  // Each witness has one call running through each member.
  void relay_heartbeats(MemberMask witnesses);

 private:
  void relay_heartbeat(const MemberLink& witness, const MemberLink& relay);

  MemberLinks& links_;
  Heartbeats& heartbeats_;
  Heartbeats::Listener& listener_;
  std::set<std::pair<ReplicaId, ReplicaId>> running_calls_;  // The witness, and the relay.
  Lifetime lifetime_;
};

}  // namespace remora
