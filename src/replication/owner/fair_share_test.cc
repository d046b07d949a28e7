#include "replication/owner/fair_share.h"

#include <gtest/gtest.h>

#include "sim_io/process.h"

namespace remora {
namespace {

class FairShareTest : public testing::Test {
 protected:
  using Direction = FairShare::Direction;
  static constexpr uint64_t kWindowCount = FairShare::kMinWindowBytes / kBlockBytes;

  // Returns how many of `request_count` 4 KiB requests start at once, with none in flight before.
  uint64_t start_burst(uint64_t request_count = 10000, Direction direction = Direction::kWrite) {
    uint64_t count = 0;
    for (; count < request_count && share.admit_request(direction, count * kBlockBytes); ++count) {
      share.record_start(direction, count * kBlockBytes, kBlockBytes);
      scheduler.run_for(1ns);  // The real clock advances within a burst.
    }
    return count;
  }

  void exhaust_credit() {
    share.record_sharing();
    EXPECT_NEAR(start_burst(), kWindowCount + 6144, 1);  // 250 ms at 96 MiB/s.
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

TEST_F(FairShareTest, SaturatingVolumeGetsNoBurstAfterAStall) {
  exhaust_credit();
  scheduler.run_for(100ms);
  EXPECT_EQ(start_burst(), kWindowCount);
}

TEST_F(FairShareTest, CreditAccruesOnceNoRequestWaits) {
  exhaust_credit();
  EXPECT_EQ(start_burst(kWindowCount), kWindowCount);
  scheduler.run_for(10ms);
  EXPECT_NEAR(start_burst(), kWindowCount + 246, 1);
}

TEST_F(FairShareTest, WritesDoNotUseTheCreditOfReads) {
  exhaust_credit();
  EXPECT_EQ(start_burst(1000, Direction::kRead), 1000);
}

TEST_F(FairShareTest, WindowFollowsTheMeanLatency) {
  exhaust_credit();
  share.set_mean_latency(3ms);
  EXPECT_EQ(start_burst(), 74);
  share.set_mean_latency(100us);
  EXPECT_EQ(start_burst(), kWindowCount);
}

}  // namespace
}  // namespace remora
