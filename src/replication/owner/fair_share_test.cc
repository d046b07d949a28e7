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
    for (; count < 1000 && share_.can_start(count * kBlockBytes); ++count) {
      share_.record_start(kBlockBytes);
    }
    return count;
  }

  sim::Scheduler scheduler_{1};
  sim::Process process_{scheduler_, "host"};
  FairShare share_{process_};
};

TEST_F(FairShareTest, DoesNotLimitAVolumeWithoutActiveNeighbours) {
  EXPECT_EQ(start_burst(), 1000);
  share_.record_sharing();
  scheduler_.run_for(FairShare::kSharingMemory);
  EXPECT_EQ(start_burst(), 1000);
}

TEST_F(FairShareTest, LimitsRequestsBeyondTheGuaranteedRateToASmallWindow) {
  share_.record_sharing();
  EXPECT_EQ(start_burst(), 164);  // 5 ms of the guaranteed rate.
  EXPECT_EQ(start_burst(), 32);
  scheduler_.run_for(FairShare::kMaxBurst);
  EXPECT_EQ(start_burst(), 164);
}

}  // namespace
}  // namespace remora
