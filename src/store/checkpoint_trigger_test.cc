#include "store/checkpoint_trigger.h"

#include <gtest/gtest.h>

#include "sim_io/process.h"

namespace remora::store {
namespace {

// Returns the checkpoints for 1,280 MiB of log, with `cleaning_ratio` times as much cleaning.
int count_checkpoints(uint64_t disk_bytes, uint64_t cleaning_ratio) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "host");
  int checkpoint_count = 0;
  CheckpointTrigger trigger(process, 10s, make_geometry(disk_bytes, 8 * kMiB, {}).value(),
                            [&] { ++checkpoint_count; });
  for (int index = 0; index < 160; ++index) {
    trigger.resume();
    trigger.add_work(8 * kMiB / kBlockBytes);
    trigger.add_unlogged_work(cleaning_ratio * 8 * kMiB / kBlockBytes);
    scheduler.run_for(1ms);
  }
  return checkpoint_count;
}

TEST(CheckpointTriggerTest, LogBetweenCheckpointsIsBoundedAtAnySize) {
  EXPECT_EQ(count_checkpoints(64 * kGiB, 0), 10);
  EXPECT_EQ(count_checkpoints(4096 * kGiB, 0), 10);
}

TEST(CheckpointTriggerTest, OnlyHeavyCleaningAddsCheckpointsToALargeStore) {
  EXPECT_EQ(count_checkpoints(64 * kGiB, 1), 20);
  EXPECT_EQ(count_checkpoints(4096 * kGiB, 2), 10);
  EXPECT_EQ(count_checkpoints(4096 * kGiB, 5), 20);
}

}  // namespace
}  // namespace remora::store
