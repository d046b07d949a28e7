#include "store/device/background_queue.h"

#include <gtest/gtest.h>

#include "simulation/io/process.h"

namespace remora::store {
namespace {

class BackgroundQueueTest : public testing::Test {
 protected:
  void submit_requests(int request_count, uint64_t size_bytes) {
    for (int index = 0; index < request_count; ++index) {
      queue.submit_request(size_bytes, [this] { ++started_count; });
    }
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  BackgroundQueue queue{process};
  int started_count = 0;
};

TEST_F(BackgroundQueueTest, StartsEverythingWithoutGuests) {
  queue.record_guest_request();
  scheduler.run_for(BackgroundQueue::kIdleDelay);
  submit_requests(100, 128 * kKiB);
  EXPECT_EQ(started_count, 100);
}

TEST_F(BackgroundQueueTest, StartsOneLargeRequestAtATimeBesideGuests) {
  queue.record_guest_request();
  submit_requests(3, 128 * kKiB);
  EXPECT_EQ(started_count, 1);
  queue.finish_request(128 * kKiB);
  EXPECT_EQ(started_count, 2);
}

TEST_F(BackgroundQueueTest, ExtraWindowAdmitsMoreRequests) {
  queue.record_guest_request();
  queue.set_extra_window(256 * kKiB);
  submit_requests(8, 128 * kKiB);
  EXPECT_EQ(started_count, 3);
}

TEST_F(BackgroundQueueTest, WindowGrowsWithTheWaitOfTheOldestRequest) {
  queue.record_guest_request();
  submit_requests(32, kBlockBytes);
  EXPECT_EQ(started_count, 1);
  scheduler.run_for(2 * BackgroundQueue::kGrowthInterval);
  queue.finish_request(kBlockBytes);
  EXPECT_EQ(started_count, 1 + 3);
}

TEST_F(BackgroundQueueTest, LargeRequestsOverlapOnceTheyWait) {
  queue.record_guest_request();
  submit_requests(8, 128 * kKiB);
  scheduler.run_for(BackgroundQueue::kRequestGrowthInterval);
  queue.finish_request(128 * kKiB);
  EXPECT_EQ(started_count, 1 + 2);
}

}  // namespace
}  // namespace remora::store
