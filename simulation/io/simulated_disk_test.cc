#include "simulation/io/simulated_disk.h"

#include <gmock/gmock.h>

#include <set>

namespace remora::sim {
namespace {

using ::testing::ElementsAre;

class SimulatedDiskTest : public ::testing::Test {
 protected:
  void start_write(uint64_t block_index, char value, Disk::Durability durability) {
    const Buffer buffer(kBlockBytes);
    std::ranges::fill(buffer.bytes(), static_cast<std::byte>(value));
    disk.write(block_index * kBlockBytes, buffer, durability,
               [this](IoError error) { results.push_back(error); });
  }
  void write_block(uint64_t block_index, char value,
                   Disk::Durability durability = Disk::Durability::kVolatile) {
    start_write(block_index, value, durability);
    scheduler.run_until_idle();
  }
  void start_sync() {
    disk.sync([this](IoError error) { results.push_back(error); });
  }
  // Returns the distinct byte values of a block.
  std::string read_block(uint64_t block_index) {
    const Buffer buffer(kBlockBytes);
    disk.read(block_index * kBlockBytes, buffer,
              [](IoError error) { EXPECT_EQ(error, IoError::kNone); });
    scheduler.run_until_idle();
    std::set<char> values;
    for (const std::byte value : buffer.bytes()) values.insert(static_cast<char>(value));
    return {values.begin(), values.end()};
  }
  void restart_process(CrashKind kind) {
    process.crash(kind);
    process.restart();
  }

  Scheduler scheduler{1};
  Process process{scheduler, "host"};
  SimulatedDisk disk{process, kMiB};
  std::vector<IoError> results;
};

TEST_F(SimulatedDiskTest, PowerLossKeepsDropsOrTearsOnlyUnsyncedWrites) {
  std::set<std::string> outcomes;
  for (int i = 0; i < 100; ++i) {
    write_block(0, 'a');
    start_sync();
    scheduler.run_until_idle();
    write_block(0, 'b');
    write_block(1, static_cast<char>(i), Disk::Durability::kSynced);
    restart_process(CrashKind::kPowerLoss);
    outcomes.insert(read_block(0));
    EXPECT_EQ(read_block(1), std::string(1, static_cast<char>(i)));
  }
  EXPECT_THAT(outcomes, ElementsAre("a", "ab", "b"));
}

TEST_F(SimulatedDiskTest, SyncDoesNotCoverAConcurrentWrite) {
  std::set<std::string> outcomes;
  for (int i = 0; i < 100; ++i) {
    write_block(0, 'a', Disk::Durability::kSynced);
    start_write(0, 'b', Disk::Durability::kVolatile);
    start_sync();
    scheduler.run_until_idle();
    restart_process(CrashKind::kPowerLoss);
    outcomes.insert(read_block(0));
  }
  EXPECT_THAT(outcomes, ::testing::Contains("a"));
}

TEST_F(SimulatedDiskTest, ProcessCrashKeepsUnsyncedWrites) {
  write_block(0, 'a');
  restart_process(CrashKind::kProcess);
  EXPECT_EQ(read_block(0), "a");
}

TEST_F(SimulatedDiskTest, SnapshotIsIndependentOfLaterChanges) {
  write_block(0, 'a');
  const DiskImage snapshot = disk.get_image();
  disk.get_image().flip_bit(7, 1);
  EXPECT_EQ(read_block(0), "ac");
  disk.deallocate(0, kMiB, [](IoError) {});
  scheduler.run_until_idle();
  EXPECT_EQ(read_block(0), std::string(1, '\0'));
  disk.get_image() = snapshot;
  EXPECT_EQ(read_block(0), "a");
}

TEST_F(SimulatedDiskTest, CrashesAtTheGivenMutation) {
  disk.crash_at_mutation(2, CrashKind::kProcess);
  write_block(0, 'a');
  start_sync();
  write_block(0, 'b');
  ASSERT_TRUE(process.is_crashed());
  process.restart();
  EXPECT_THAT(results, ElementsAre(IoError::kNone));
  EXPECT_EQ(read_block(0), "a");
}

TEST_F(SimulatedDiskTest, SyncFailureAffectsSyncedWritesOnly) {
  disk.get_options().sync_failure_probability = 1;
  write_block(0, 'a');
  write_block(0, 'b', Disk::Durability::kSynced);
  EXPECT_THAT(results, ElementsAre(IoError::kNone, IoError::kDeviceFailed));
}

}  // namespace
}  // namespace remora::sim
