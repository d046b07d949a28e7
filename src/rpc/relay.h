// Forwards calls to the leader among several servers.
#pragma once

#include <memory>
#include <vector>

#include "rpc/channel.h"
#include "rpc/server.h"

namespace remora::rpc {

// All clients share one connection to each server, which is kept open, so a call waits for no
// handshake. The servers see the relay's identity and check its role; the relay checks nothing.
// Each call is forwarded at most once, and its reply or error returns unchanged.
// Thread ownership: `loop`.
class Relay {
 public:
  // Each server gets kCheckLeader this often, and at once after a call has found no leader.
  static constexpr Duration kLeaderCheckInterval = 1s;
  // Further calls fail with kUnavailable, and are not forwarded.
  static constexpr size_t kMaxPendingCalls = 1024;

  // `servers` is not empty.
  Relay(EventLoop& loop, std::vector<std::unique_ptr<Channel>> servers);

  void accept(std::unique_ptr<Stream> stream) { server_.accept(std::move(stream)); }

 private:
  void check_leaders();
  void forward_call(uint16_t method_id, Payload request, Responder responder);

  EventLoop& loop_;
  Server server_{loop_};
  std::vector<std::unique_ptr<Channel>> channels_;
  Channel* leader_;
  size_t pending_call_count_ = 0;
  Timer check_timer_;
};

}  // namespace remora::rpc
