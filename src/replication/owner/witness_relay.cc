#include "replication/owner/witness_relay.h"

#include "rpc/peer_errors.h"

namespace remora {

void WitnessRelay::relay_heartbeats(MemberMask witnesses) {
  for (const auto& witness : links_) {
    if ((witness->bit & witnesses) == 0) continue;
    for (const auto& relay : links_) {
      if (relay->is_streaming() && !relay->is_local) relay_heartbeat(*witness, *relay);
    }
  }
}

void WitnessRelay::relay_heartbeat(const MemberLink& witness, const MemberLink& relay) {
  const std::pair key(witness.address.replica_id, relay.address.replica_id);
  if (!running_calls_.insert(key).second) return;
  // A failed member has no session, so its request carries the record.
  const proto::HeartbeatRequest request = heartbeats_.issue_request(witness);
  const auto handle_reply = [this, key, revision = request.record().revision()](
                                const absl::StatusOr<proto::Empty>& reply) {
    running_calls_.erase(key);
    MemberLink* link = links_.find_link(key.first);
    if (link == nullptr || link->state != MemberLink::State::kFailed) return;
    if (has_reason(reply.status(), rpc::kEpochFenced))
      return listener_.handle_link_failure(*link, reply.status());
    if (!reply.ok()) return;
    link->session.relayed_revision = revision;
    listener_.handle_report();
  };
  relay.channel->call(rpc::kRelayHeartbeat, request, 2 * kHeartbeatTimeout,
                      lifetime_.guard(handle_reply));
}

}  // namespace remora
