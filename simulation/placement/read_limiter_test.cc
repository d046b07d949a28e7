#include "placement/commands/read_limiter.h"

#include <gtest/gtest.h>

#include "simulation/io/process.h"

namespace remora::placement {
namespace {

class ReadLimiterTest : public testing::Test {
 protected:
  // A store answers after as many seconds as its id says. The ids must ascend.
  void enqueue_read(const std::vector<uint64_t>& store_ids) {
    auto start = [this, store_ids](Callback<void()> release_slot) {
      for (const uint64_t id : store_ids) {
        process.start_timer(process.get_time() + id * 1s,
                            [this, id] { limiter.finish_store_read(id); });
      }
      process.start_timer(process.get_time() + store_ids.back() * 1s + 1ms,
                          [this, release_slot = std::move(release_slot)]() mutable {
                            release_slot();
                            ++finished_count;
                          });
    };
    limiter.enqueue_read({store_ids, std::move(start)});
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "placement"};
  ReadLimiter limiter{process};
  int finished_count = 0;
};

TEST_F(ReadLimiterTest, SlowStoreDelaysNoReadOfOtherStores) {
  for (int count = 0; count < 500; ++count) enqueue_read({0, 100});
  enqueue_read({0, 1});
  scheduler.run_for(3s);
  EXPECT_EQ(finished_count, 1);
}

TEST_F(ReadLimiterTest, ReadsThatSeveralStoresBlockAllFinish) {
  for (int count = 0; count < 300; ++count) {
    enqueue_read({5, 100});
    enqueue_read({5, 20});
    enqueue_read({20, 100});
  }
  scheduler.run_for(1h);
  EXPECT_EQ(finished_count, 900);
}

}  // namespace
}  // namespace remora::placement
