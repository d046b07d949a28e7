#include "replication/member/copy_throttle.h"

#include <gmock/gmock.h>

#include "base/types.h"
#include "sim_io/process.h"

namespace remora {
namespace {

class CopyThrottleTest : public testing::Test {
 protected:
  void copy_continuously() {
    throttle_.acquire(128 * kKiB, CopyThrottle::Priority::kNewChunk, [this] {
      copied_bytes_ += 128 * kKiB;
      copy_continuously();
    });
  }

  // Returns the MiB copied in one second.
  double measure_rate(bool has_guest) {
    copied_bytes_ = 0;
    for (int step = 0; step < 1000; ++step) {
      if (has_guest) throttle_.note_guest_request();
      scheduler_.run_for(1ms);
    }
    return static_cast<double>(copied_bytes_) / kMiB;
  }

  sim::Scheduler scheduler_{1};
  sim::Process process_{scheduler_, "host"};
  CopyThrottle throttle_{process_, {10 * kMiB, 100 * kMiB}};
  uint64_t copied_bytes_ = 0;
};

TEST_F(CopyThrottleTest, UsesTheBusyRateOnlyWhileGuestsSendRequests) {
  copy_continuously();
  EXPECT_NEAR(measure_rate(false), 100, 1);
  EXPECT_NEAR(measure_rate(true), 10, 1);
  measure_rate(false);
  EXPECT_NEAR(measure_rate(false), 100, 1);
}

TEST_F(CopyThrottleTest, StartedChunksGoFirst) {
  std::vector<int> order;
  throttle_.acquire(kMiB, CopyThrottle::Priority::kNewChunk, [&] { order.push_back(1); });
  throttle_.acquire(kMiB, CopyThrottle::Priority::kStartedChunk, [&] { order.push_back(2); });
  scheduler_.run_for(1s);
  EXPECT_THAT(order, testing::ElementsAre(2, 1));
}

}  // namespace
}  // namespace remora
