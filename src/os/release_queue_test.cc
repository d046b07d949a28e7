#include "os/release_queue.h"

#include <gtest/gtest.h>

#include <future>

namespace remora {
namespace {

void wait_for_tasks(ReleaseQueue& queue) {
  std::packaged_task<void()> task([] {});
  const std::future<void> completion = task.get_future();
  queue.submit_task(std::move(task));
  completion.wait();
}

TEST(ReleaseQueueTest, BlockedTaskFillsOnlyItsOwnQueue) {
  const auto blocked_queue = ReleaseQueue::create();
  std::promise<void> unblocking;
  blocked_queue->submit_task([future = unblocking.get_future()] { future.wait(); });
  for (size_t count = 1; count < ReleaseQueue::kMaxTaskCount; ++count) {
    ASSERT_FALSE(blocked_queue->is_full());
    blocked_queue->submit_task([] {});
  }
  wait_for_tasks(*ReleaseQueue::create());
  EXPECT_TRUE(blocked_queue->is_full());
  unblocking.set_value();
  wait_for_tasks(*blocked_queue);
  EXPECT_FALSE(blocked_queue->is_full());
}

}  // namespace
}  // namespace remora
