// Bit rot in retained versions.
#include "store/test_snapshot_fixture.h"

namespace remora::store {
namespace {

constexpr BlockIndex kBlock(0);
constexpr Sequence kCorruptVersion(1);
constexpr Sequence kSnapshot(2);

class SnapshotDamageTest : public SnapshotFixture {
 protected:
  SnapshotDamageTest() { options.scrub_period = 1h; }

  void SetUp() override {
    SnapshotFixture::SetUp();
    write_version(0);
    create_snapshot();
    run_checkpoint();
    disk.get_image().flip_bit(find_copies(0).at(0) + 1000);
  }

  void expect_damaged_version(Sequence version = kCorruptVersion) {
    EXPECT_EQ(get_replica().get_damaged_versions(), (std::vector<BlockVersion>{{kBlock, version}}));
    EXPECT_EQ(get_replica().get_damaged_blocks(), BlockSet(kBlock, kBlock + 1));
  }

  IoError write_damaged_version(Sequence version) {
    return run_operation(
        [&](auto done) { get_replica().write_damaged_block(kBlock, version, done); });
  }
};

TEST_F(SnapshotDamageTest, ReadMarksARetainedVersionAndAFillRepairsIt) {
  const Sequence current = write_version(0);
  EXPECT_EQ(read_snapshot_block(kSnapshot, 0), IoError::kDamaged);
  EXPECT_EQ(read_block(0, current), IoError::kNone);
  run_checkpoint();
  restart();
  expect_damaged_version();
  ASSERT_EQ(fill(get_replica(), {kBlock, 1, kCorruptVersion}), IoError::kNone);
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
  EXPECT_EQ(read_snapshot_version(kSnapshot, 0), kCorruptVersion);
  run_checkpoint();
  EXPECT_EQ(read_snapshot_version(kSnapshot, 0), kCorruptVersion);
  EXPECT_EQ(store->get_usage().live_bytes, 2 * kBlockBytes);
}

TEST_F(SnapshotDamageTest, ScrubMarksARetainedVersion) {
  write_version(0);
  scheduler.run_for(1h);
  expect_damaged_version();
  delete_snapshot(kSnapshot);
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
}

TEST_F(SnapshotDamageTest, ScrubMarksAVersionThatWasOverwrittenAfterTheCheckpoint) {
  map_state.is_frozen = true;
  write_version(0);
  scheduler.run_for(1h);
  expect_damaged_version();
}

TEST_F(SnapshotDamageTest, MarkLastsUntilNoSnapshotContainsItsVersion) {
  EXPECT_EQ(read_block(0), IoError::kDamaged);
  const Sequence second_snapshot = create_snapshot();
  write_version(0);
  run_checkpoint();
  restart();
  delete_snapshot(kSnapshot);
  expect_damaged_version();
  delete_snapshot(second_snapshot);
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
}

TEST_F(SnapshotDamageTest, VersionsOfOneBlockHaveSeparateMarks) {
  const Sequence current = write_version(0);
  disk.get_image().flip_bit(find_copies(0).at(0));
  EXPECT_EQ(read_block(0), IoError::kDamaged);
  EXPECT_EQ(read_snapshot_block(kSnapshot, 0), IoError::kDamaged);
  EXPECT_EQ(get_replica().get_damaged_versions().size(), 2);
  delete_snapshot(kSnapshot);
  expect_damaged_version(current);
}

TEST_F(SnapshotDamageTest, UnavailableVersionIsRecordedInItsInterval) {
  const Sequence unavailable = ++last_sequence;
  const Sequence snapshot = create_snapshot();
  write_version(0);
  ASSERT_EQ(write_damaged_version(unavailable), IoError::kNone);
  expect_damaged_version(unavailable);
  EXPECT_EQ(read_snapshot_block(snapshot, 0), IoError::kDamaged);
  ASSERT_EQ(fill(get_replica(), {kBlock, 1, unavailable}), IoError::kNone);
  ASSERT_EQ(write_damaged_version(unavailable), IoError::kNone);
  EXPECT_EQ(read_snapshot_version(snapshot, 0), unavailable);
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
}

}  // namespace
}  // namespace remora::store
