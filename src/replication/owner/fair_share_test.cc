#include "replication/owner/fair_share.h"

#include <gtest/gtest.h>

#include "sim_io/process.h"

namespace remora {
namespace {

class FairShareTest : public testing::Test {
 protected:
  // Returns how many 4 KiB requests start at once.
  uint64_t start_burst() {
    uint64_t count = 0;
    for (; count < 1000 && share.can_start(count * kBlockBytes); ++count) {
      share.record_start(kBlockBytes);
    }
    return count;
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  FairShare share{process};
};

TEST_F(FairShareTest, DoesNotLimitAVolumeWithoutActiveNeighbours) {
  EXPECT_EQ(start_burst(), 1000);
  share.record_sharing();
  scheduler.run_for(FairShare::kSharingMemory);
  EXPECT_EQ(start_burst(), 1000);
}

TEST_F(FairShareTest, LimitsRequestsBeyondTheGuaranteedRateToASmallWindow) {
  share.record_sharing();
  EXPECT_EQ(start_burst(), 164);  // 5 ms of the guaranteed rate.
  EXPECT_EQ(start_burst(), 32);
  scheduler.run_for(FairShare::kMaxBurst);
  EXPECT_EQ(start_burst(), 164);
}

}  // namespace
}  // namespace remora
