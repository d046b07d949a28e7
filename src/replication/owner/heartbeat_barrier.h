#pragma once

#include <vector>

#include "replication/owner/member_links.h"

namespace remora {

// Waits until the state of every link is newer than a request. A link otherwise stays complete
// until a heartbeat times out, although its member may lack acknowledged writes.
class HeartbeatBarrier {
 public:
  struct Waiter {
    uint64_t round = 0;
    Sequence commit_point;
    std::string ignored_host;
    StatusCallback done;
  };

  explicit HeartbeatBarrier(const MemberLinks& links) : links_(links) {}

  // Calls `done` once each member outside `ignored_host` has failed, or has answered a heartbeat of
  // `round` and is either incomplete or complete through `commit_point`. Fails unless three hosts
  // have answered.
  void add_waiter(Waiter waiter);
  // Call after every report and link failure.
  void notify_waiters();

 private:
  bool has_pending_member(const Waiter& waiter) const;

  const MemberLinks& links_;
  std::vector<Waiter> waiters_;
};

}  // namespace remora
