#include "reactor/saturation_detector.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(SaturationDetectorTest, NeedsUninterruptedWorkAndHoldsItsVerdict) {
  SaturationDetector detector(2ms);
  Instant now(1s);
  for (int index = 0; index < 10; ++index) {
    detector.record_iteration(now += 1ms, /*is_idle=*/index % 2 == 0);
    EXPECT_FALSE(detector.is_saturated());
  }
  detector.record_iteration(now += 1ms, /*is_idle=*/false);
  EXPECT_TRUE(detector.is_saturated());
  detector.record_iteration(now += SaturationDetector::kHoldDuration - 1us, /*is_idle=*/true);
  EXPECT_TRUE(detector.is_saturated());
  detector.record_iteration(now + 1us, /*is_idle=*/true);
  EXPECT_FALSE(detector.is_saturated());
}

}  // namespace
}  // namespace remora
