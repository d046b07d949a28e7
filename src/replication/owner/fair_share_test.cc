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
    for (; count < 10000 && share.can_start(count * kBlockBytes); ++count) {
      share.record_start(kBlockBytes);
    }
    return count;
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  FairShare share{process};
};

TEST_F(FairShareTest, DoesNotLimitAVolumeWithoutActiveNeighbours) {
  EXPECT_EQ(start_burst(), 10000);
  share.record_sharing();
  scheduler.run_for(FairShare::kSharingMemory);
  EXPECT_EQ(start_burst(), 10000);
}

TEST_F(FairShareTest, LimitsRequestsBeyondTheGuaranteedRateToASmallWindow) {
  share.record_sharing();
  EXPECT_EQ(start_burst(), 3277);  // 100 ms of the guaranteed rate.
  EXPECT_EQ(start_burst(), 16);
  scheduler.run_for(10ms);
  EXPECT_EQ(start_burst(), 328 - 16);  // 10 ms, less the debt of the second burst.
}

}  // namespace
}  // namespace remora
