// Bit rot in retained versions.
#include "store/test_replica_model.h"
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

TEST_F(SnapshotDamageTest, ReadDoesNotMarkALaterVersionThatReusesTheAddress) {
  for (int count = 0; count < 500; ++count) write_version(0);
  const uint64_t corrupt_offset = find_copies(0).at(0);
  disk.get_image().flip_bit(corrupt_offset);
  map_state.read_delay = 30s;
  std::optional<IoError> result;
  get_replica().read_blocks(std::array{kBlock}, Sequence(), ReadPriority::kGuest,
                            [&](IoError error, const BlockData&) { result = error; });
  scheduler.run_for(10ms);
  map_state.read_delay = {};
  const auto is_address_reused = [&] {
    TestBlocks expected;
    expected.add_blocks(kReplicaId, kBlock, 1, last_sequence);
    std::vector<std::byte> contents(kBlockBytes);
    disk.get_image().read(corrupt_offset, contents);
    return contents == expected.data;
  };
  while (!result && !is_address_reused()) write_version(0);
  ASSERT_EQ(result, std::nullopt);
  ASSERT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
  EXPECT_EQ(result, IoError::kDamaged);
  EXPECT_EQ(
      std::ranges::count(get_replica().get_damaged_versions(), BlockVersion{kBlock, last_sequence}),
      0);
}

// The parameter is the seed.
class DamageDuringCleaningTest : public SnapshotFixture,
                                 public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kBlockCount = 200;

  DamageDuringCleaningTest() {
    options.checkpoint_interval_bytes = 128 * kKiB;
    options.map_cache_bytes = random.draw_element<uint64_t>({0, kMiB});
    options.scrub_period = 2s;
    map_state.max_latency = random.draw_log_uniform(10us, 5ms);
    map_state.read_delay = random.draw_log_uniform(10us, 20ms);
    map_state.update_completion_delay = random.draw_log_uniform(10us, 5ms);
  }

  void run_random_operation() {
    const BlockIndex block(random.draw_index(kBlockCount));
    const uint64_t choice = random.draw_index(100);
    if (choice < 60) {
      const auto block_count = static_cast<uint32_t>(random.draw_log_uniform(1, 16));
      const RecordKind kind = choice < 10 ? RecordKind::kZero : RecordKind::kData;
      model.write_run(block, block_count, write_version(block.value(), block_count, kind));
    } else if (choice < 70) {
      missed_versions.push_back({block, ++last_sequence});
    } else if (choice < 79 && !missed_versions.empty()) {
      std::swap(random.draw_element(missed_versions), missed_versions.back());
      write_damaged_version(missed_versions.back());
      missed_versions.pop_back();
    } else if (choice < 96 && !damaged_versions.empty()) {
      const BlockVersion damaged = random.draw_element(damaged_versions);
      start_version_read(damaged);
      if (choice < 83) repair_version(damaged);
    } else if (model.snapshots.size() < 4) {
      model.add_snapshot(create_snapshot());
    } else {
      std::set<Sequence> remaining = model.snapshots;
      std::erase_if(remaining, [&](Sequence) { return random.draw_boolean(0.6); });
      get_replica().merge_snapshots({{remaining.begin(), remaining.end()}, last_sequence});
      model.merge_snapshots(remaining, last_sequence);
    }
    std::erase_if(damaged_versions, [&](const BlockVersion& damaged) {
      return model.get_version(damaged.block, damaged.version) != damaged.version;
    });
  }

  void write_damaged_version(const BlockVersion& damaged) {
    ASSERT_EQ(run_operation([&](auto done) {
                get_replica().write_damaged_block(damaged.block, damaged.version, done);
              }),
              IoError::kNone);
    model.write_run(damaged.block, 1, damaged.version);
    damaged_versions.insert(damaged);
  }

  void start_version_read(const BlockVersion& damaged) {
    get_replica().read_versions(
        std::array{damaged}, ReadPriority::kGuest, [this, damaged](IoError, const BlockData& data) {
          for (const Sequence version : data.versions)
            EXPECT_FALSE(damaged_versions.contains({damaged.block, version}));
        });
  }

  void repair_version(const BlockVersion& damaged) {
    damaged_versions.erase(damaged);
    ASSERT_EQ(fill(get_replica(), {damaged.block, 1, damaged.version}), IoError::kNone);
  }

  bool has_expected_marks() {
    return std::ranges::equal(get_replica().get_damaged_versions(), damaged_versions);
  }

  sim::Random random{GetParam()};
  ReplicaModel model;
  std::vector<BlockVersion> missed_versions;
  std::set<BlockVersion> damaged_versions;
};

TEST_P(DamageDuringCleaningTest, ExactlyTheDamagedVersionsAreMarked) {
  for (int count = 1; count <= 3000; ++count) {
    ASSERT_NO_FATAL_FAILURE(run_random_operation());
    if (count % 1000 == 0) {
      ASSERT_GT(store->get_activity().cleaned_bytes, 0);
      ASSERT_EQ(flush(get_replica()), IoError::kNone);
      restart();
      scheduler.run_for(20s);  // The scrub restores the marks that no checkpoint had.
    }
    ASSERT_TRUE(has_expected_marks()) << "count=" << count;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamageDuringCleaningTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace remora::store
