#pragma once

#include "replication/member/copy_throttle.h"
#include "replication/protocol/host_context.h"

namespace remora {

// Paces the flattens and rollbacks of one host, as a store's throttle does its fills. They yield
// to the commits of this host's guests, and to a queue that their own requests meet on any host.
class RewriteThrottle {
 public:
  RewriteThrottle(EventLoop& loop, CopyRates rates)
      : controller_(loop, rates),
        throttle_(loop, controller_, CopyThrottle::Direction::kReceive, &congestion_) {}

  CopyRateController& get_controller() { return controller_; }
  // See HostContext::pace_rewrite.
  void acquire(const Rewrite& rewrite, Rewrite::StartCallback start);

 private:
  CopyRateController controller_;
  CongestionController congestion_{controller_};
  CopyThrottle throttle_;
  Lifetime lifetime_;
};

}  // namespace remora
