#include "disk/progress_tracker.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

class ProgressTrackerTest : public testing::Test {
 protected:
  void run_request(Duration latency) {
    tracker.record_submission(now);
    tracker.record_completion(now += latency);
  }

  ProgressTracker tracker;
  Instant now{1h};
};

TEST_F(ProgressTrackerTest, IdleDeviceHasNoProgressButIsNotStalled) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(tracker.has_steady_progress(now));
    EXPECT_FALSE(tracker.is_stalled(now));
    run_request(100us);
    now += ProgressTracker::kIdleTimeout;
  }
}

TEST_F(ProgressTrackerTest, GapBetweenRequestsIsNoStall) {
  run_request(100us);
  tracker.record_submission(now += 2 * ProgressTracker::kStallTimeout);
  EXPECT_TRUE(tracker.has_steady_progress(now + 100us));
}

TEST_F(ProgressTrackerTest, StallLastsFromItsTimeoutUntilAnyCompletion) {
  run_request(100us);
  tracker.record_submission(now);
  now += ProgressTracker::kStallTimeout;
  EXPECT_TRUE(tracker.is_stalled(now));
  EXPECT_FALSE(tracker.has_steady_progress(now));
  run_request(100us);
  EXPECT_TRUE(tracker.has_steady_progress(now));
}

TEST_F(ProgressTrackerTest, ProgressIsNotSteadyUntilLongAfterAPause) {
  run_request(ProgressTracker::kPauseTimeout);
  for (const Instant end = now + ProgressTracker::kRecoveryDelay; now < end; run_request(1ms)) {
    ASSERT_FALSE(tracker.has_steady_progress(now));
  }
  EXPECT_TRUE(tracker.has_steady_progress(now));
}

}  // namespace
}  // namespace remora
