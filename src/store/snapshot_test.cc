// What snapshots contain, as reads and listings see it.
#include "store/test_snapshot_fixture.h"

namespace remora::store {
namespace {

using Versions = std::set<BlockVersion>;
constexpr BlockIndex kBlock(0);

class SnapshotTest : public SnapshotFixture {
 protected:
  // Lists the versions of kBlock, and calls `interleave` while the map database delays that.
  template <class Function>
  Versions list_versions_during(Function interleave) {
    std::optional<BlockListing> result;
    map_state.read_delay = 1s;
    get_replica().list_versions(
        {kBlock, kBlock + 1}, Sequence(1),
        [&](IoError, BlockListing listing) { result = std::move(listing); });
    interleave();
    EXPECT_FALSE(result);
    EXPECT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
    return expand_runs(result->runs);
  }

  IoError read_version(Sequence version) {
    return run_read(get_replica(), std::array{kBlock}, last_read_versions, [&](auto done) {
      get_replica().read_versions(std::array{BlockVersion{kBlock, version}},
                                  ReadPriority::kBackground, done);
    });
  }
};

TEST_F(SnapshotTest, OneListingSpansManyChunksThatWereDiscardedTwice) {
  constexpr uint64_t kBlockCount = 200 * kBlocksPerChunk;
  ASSERT_EQ(write(0, kBlockCount, RecordKind::kZero), IoError::kNone);
  const Sequence first_version = last_sequence;
  create_snapshot();
  ASSERT_EQ(write(0, kBlockCount, RecordKind::kZero), IoError::kNone);
  run_checkpoint();
  const auto listing = wait_for<BlockListing>([&](auto done) {
    get_replica().list_versions({BlockIndex(), BlockIndex(kBlockCount)}, Sequence(1),
                                [done](IoError, BlockListing result) { done(std::move(result)); });
  });
  ASSERT_EQ(listing->runs.size(), 2);
  EXPECT_EQ(listing->runs[0].version, first_version);
  EXPECT_EQ(listing->runs[1].version, last_sequence);
  for (const BlockRun& run : listing->runs) EXPECT_EQ(run.block_count, kBlockCount);
}

TEST_F(SnapshotTest, KeepsOneHundredSnapshotsAcrossARestart) {
  std::vector<Sequence> snapshots;
  for (int count = 0; count < 100; ++count) {
    write_version(0, 16);
    write_version(0, 16);
    snapshots.push_back(create_snapshot());
  }
  delete_snapshot(snapshots.back());
  snapshots.pop_back();
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  for (const Sequence snapshot : snapshots)
    EXPECT_EQ(read_snapshot_version(snapshot, 5), snapshot - 1);
  EXPECT_EQ(expand_runs(list_versions(get_replica())).size(), 100 * 16);
  EXPECT_EQ(get_retained_block_count(), 99 * 16);
  EXPECT_EQ(get_replica().estimate_live_bytes(), 100 * 16 * kBlockBytes);
}

TEST_F(SnapshotTest, StampReplacesAMissedSnapshotRecord) {
  const Sequence version = write_version(0);
  stamp = ++last_sequence;
  write_version(0);
  EXPECT_EQ(read_snapshot_version(stamp, 0), version);
}

TEST_F(SnapshotTest, UncommittedRecordsCreateNoSnapshot) {
  stamp = ++last_sequence;
  ASSERT_EQ(append_record(get_replica(), make_header(0, 1, RecordKind::kData), [](IoError) {}),
            IoError::kNone);
  get_replica().end_epoch(kEpoch, Sequence());
  EXPECT_TRUE(get_replica().get_snapshots().empty());
}

TEST_F(SnapshotTest, DeletedSnapshotIsUnreadableAndNeverLearnedAgain) {
  write_version(0);
  const Sequence snapshot = create_snapshot();
  const SnapshotSet stale_set = get_replica().get_snapshots();
  delete_snapshot(snapshot);
  run_checkpoint();
  restart();
  write_version(0);  // Its stamp is `snapshot`.
  get_replica().merge_snapshots(stale_set);
  EXPECT_TRUE(get_replica().get_snapshots().empty());
  EXPECT_EQ(read_snapshot_block(snapshot, 0), IoError::kOutdated);
  const IoError error = run_operation([&](auto done) {
    get_replica().list_snapshot_blocks(
        snapshot, {kBlock, kBlock + 1}, Sequence(1),
        [done](IoError result, const BlockListing&) { done(result); });
  });
  EXPECT_EQ(error, IoError::kOutdated);
}

TEST_F(SnapshotTest, VersionDistinguishesDiscardedFromUnwrittenBlocks) {
  const Sequence discard = write_version(0, 16, RecordKind::kZero);
  const Sequence snapshot = create_snapshot();
  write_version(0, 32);
  EXPECT_EQ(read_snapshot_version(snapshot, 15), discard);
  EXPECT_EQ(read_snapshot_version(snapshot, 16), Sequence());
  EXPECT_EQ(read_snapshot_block(snapshot, 16, Sequence(1)), IoError::kOutdated);
}

TEST_F(SnapshotTest, DiscardOfAWholeChunkKeepsItsPages) {
  const Sequence version = write_version(0);
  const Sequence snapshot = create_snapshot();
  run_checkpoint();
  scheduler.run_for(1s);
  write_version(0, kBlocksPerChunk, RecordKind::kZero);
  EXPECT_EQ(read_snapshot_version(snapshot, 0), version);
  run_checkpoint();
  EXPECT_EQ(read_snapshot_version(snapshot, 0), version);
  restart();
  EXPECT_EQ(read_snapshot_version(snapshot, 0), version);
}

TEST_F(SnapshotTest, RepeatedDiscardDoesNotRevealOlderData) {
  uint64_t block = 0;
  for (const uint32_t block_count : {1, 100, 1024}) {
    for (const bool has_checkpoint : {false, true}) {
      block += kBlocksPerChunk;
      write_version(block);
      create_snapshot();
      const Sequence discard = write_version(block, block_count, RecordKind::kZero);
      const Sequence snapshot = create_snapshot();
      if (has_checkpoint) run_checkpoint();
      write_version(block, block_count, RecordKind::kZero);
      EXPECT_EQ(read_snapshot_version(snapshot, block), discard) << "block=" << block;
      run_checkpoint();
      EXPECT_EQ(read_snapshot_version(snapshot, block), discard) << "block=" << block;
    }
  }
}

TEST_F(SnapshotTest, FillsGiveTheSameVersionsInEveryOrder) {
  get_replica().merge_snapshots({{Sequence(3), Sequence(6)}, Sequence()});
  std::array<uint64_t, 5> order{1, 2, 4, 5, 7};
  BlockIndex block;
  Versions expected;
  do {
    for (const uint64_t version : order) {
      ASSERT_EQ(fill(get_replica(), {block, 8, Sequence(version), version == 5}), IoError::kNone);
      if (scheduler.get_random().draw_boolean(0.5)) run_checkpoint();
      if (version != 1 && version != 4)
        expected.merge(expand_runs(std::array{BlockRun{block, 8, Sequence(version)}}));
    }
    block = block + 24;
  } while (std::ranges::next_permutation(order).found);
  run_checkpoint();
  EXPECT_EQ(expand_runs(list_versions(get_replica())), expected);
  EXPECT_EQ(get_retained_block_count(), 120 * 8);
}

TEST_F(SnapshotTest, ReadOfAListedVersionStaysInItsInterval) {
  const Sequence listed = write_version(0);
  const Sequence last_of_interval = write_version(0);
  create_snapshot();
  write_version(0);
  ASSERT_EQ(read_version(listed), IoError::kNone);
  EXPECT_EQ(last_read_versions, std::vector{last_of_interval});
  get_replica().trim(last_sequence);
  EXPECT_EQ(read_version(listed), IoError::kOutdated);
}

// The first two versions resolve to one address, and the third is two blocks after it.
TEST_F(SnapshotTest, ReadOfOneAddressTwiceMarksNothingDamaged) {
  const Sequence listed = write_version(0);
  const Sequence last = write_version(0, 3);
  run_checkpoint();
  const std::array blocks{BlockIndex(0), BlockIndex(0), BlockIndex(2)};
  const std::array versions{BlockVersion{blocks[0], listed}, BlockVersion{blocks[1], last},
                            BlockVersion{blocks[2], last}};
  for (const ReadPriority priority : {ReadPriority::kGuest, ReadPriority::kBackground}) {
    EXPECT_EQ(run_read(get_replica(), blocks, last_read_versions,
                       [&](auto done) { get_replica().read_versions(versions, priority, done); }),
              IoError::kNone);
  }
  EXPECT_TRUE(get_replica().get_damaged_blocks().empty());
}

TEST_F(SnapshotTest, ReadFindsAVersionThatACheckpointMovesBetweenTwoLookups) {
  // The commit precedes the first or the second lookup, or follows that of the history row.
  for (const int old_lookup_count : {0, 1, 2}) {
    const Sequence version = write_version(0);
    const Sequence snapshot = create_snapshot();
    run_checkpoint();
    write_version(0);
    map_state.holds_commit = true;
    map_state.update_completion_delay = 1s;
    store->write_checkpoint([](const absl::Status&) {});
    ASSERT_TRUE(scheduler.run_until([&] { return map_state.finish_commit != nullptr; }));
    int lookup_count = 0;
    map_state.before_lookup = [&] {
      if (lookup_count++ == old_lookup_count) std::exchange(map_state.finish_commit, {})();
    };
    map_state.after_row_lookup = [&] {
      if (old_lookup_count == 2) std::exchange(map_state.finish_commit, {})();
    };
    EXPECT_EQ(read_snapshot_version(snapshot, 0), version);
    EXPECT_EQ(lookup_count, 2);
    map_state.before_lookup = map_state.after_row_lookup = {};
    map_state.holds_commit = false;
    run_checkpoint();
  }
}

TEST_F(SnapshotTest, ListingKeepsAVersionThatIsRetainedDuringIt) {
  Versions expected{{kBlock, write_version(0)}};
  for (int snapshot_count = 0; snapshot_count < 2; ++snapshot_count) {
    run_checkpoint();
    restart();  // Empties the page cache.
    const Versions listed = list_versions_during([&] {
      create_snapshot();
      expected.insert({kBlock, write_version(0)});
      map_state.update_completion_delay = 1min;
      store->write_checkpoint([](const absl::Status&) {});
    });
    EXPECT_EQ(listed, expected) << "snapshot_count=" << snapshot_count;
    map_state.update_completion_delay = {};
    scheduler.run_for(1min);
  }
}

TEST_F(SnapshotTest, ListingKeepsAVersionThatIsMergedDuringIt) {
  const Sequence first = write_version(0);
  create_snapshot();
  run_checkpoint();
  const Sequence second = write_version(0);
  const Versions listed = list_versions_during([&] {
    // The job's two lookups precede the update, but its completion follows.
    map_state.read_completion_delay = 1s;
    map_state.read_count = 0;
    ASSERT_TRUE(scheduler.run_until([&] { return map_state.read_count > 0; }));
    run_checkpoint();
  });
  EXPECT_EQ(listed, (Versions{{kBlock, first}, {kBlock, second}}));
}

TEST_F(SnapshotTest, ListingOfADenseHistoryIsBoundedAndOmitsUnrequestedBlocks) {
  constexpr uint64_t kSnapshotCount = 64;
  constexpr BlockIndex kEndBlock(2 * kBlocksPerChunk);
  BlockSet remaining;
  for (BlockIndex block; block < kEndBlock; block = block + 8) remaining.add(block, block + 5);
  Versions expected;
  for (uint64_t index = 0; index < kSnapshotCount; ++index) {
    const uint64_t block_count = uint64_t{1} << (index % 11);
    std::vector<BlockRun> runs;
    for (BlockIndex block; block < kEndBlock; block = block + block_count)
      runs.push_back({block, block_count, ++last_sequence, true});
    ASSERT_EQ(run_operation([&](auto done) { get_replica().write_blocks(runs, {}, {}, done); }),
              IoError::kNone);
    expected.merge(expand_runs(runs));
    create_snapshot();
  }
  run_checkpoint();
  std::erase_if(expected,
                [&](const BlockVersion& version) { return !remaining.contains(version.block); });
  std::vector<BlockRun> listed;
  while (!remaining.empty()) {
    const auto listing = wait_for<BlockListing>([&](auto done) {
      get_replica().list_versions(remaining, Sequence(1), [done](IoError, BlockListing result) {
        done(std::move(result));
      });
    });
    ASSERT_GT(listing->end_block, remaining.get_begin());
    EXPECT_LE(listing->runs.size(), kBlocksPerChunk + kSnapshotCount);
    listed.insert(listed.end(), listing->runs.begin(), listing->runs.end());
    remaining.remove(BlockIndex(), listing->end_block);
  }
  EXPECT_TRUE(expand_runs(listed) == expected);
}

TEST_F(SnapshotTest, DifferenceReadsOnlyTheRowsOfChangedChunks) {
  for (uint64_t chunk = 0; chunk < 500; ++chunk) write_version(chunk * kBlocksPerChunk);
  const Sequence base = create_snapshot();
  const BlockIndex block(77 * kBlocksPerChunk);
  const Sequence version = write_version(block.value());
  const Sequence snapshot = create_snapshot();
  write_version(block.value());
  scheduler.run_for(1min);
  map_state.read_count = map_state.page_read_count = 0;
  EXPECT_EQ(expand_runs(list_snapshot(get_replica(), snapshot, base + 1)),
            (Versions{{block, version}}));
  EXPECT_EQ(map_state.page_read_count, 1);
  EXPECT_EQ(map_state.read_count, 1);
}

TEST_F(SnapshotTest, OverwriteDoesNotReadTheHistory) {
  for (int count = 0; count < 5; ++count) {
    map_state.read_count = 0;
    write_version(0, 2);
    create_snapshot();
    run_checkpoint();
    // The summary of the log's segment, once it exists.
    EXPECT_EQ(map_state.read_count, count == 0 ? 0 : 1);
  }
  EXPECT_EQ(get_retained_block_count(), 8);
}

TEST_F(SnapshotTest, ChunksAddedAfterASnapshotAreUnwrittenInIt) {
  ASSERT_EQ(run_operation([&](auto done) { store->delete_replica(kReplicaId, 1, done); }),
            IoError::kNone);
  store->create_replica({kReplicaId, VolumeId(1), 1}, kEpoch);
  const Sequence small_snapshot = create_snapshot();
  get_replica().grow(2);
  const Sequence version = write_version(kBlocksPerChunk);
  const Sequence large_snapshot = create_snapshot();
  write_version(kBlocksPerChunk);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  EXPECT_EQ(read_snapshot_version(small_snapshot, kBlocksPerChunk), Sequence());
  EXPECT_EQ(read_snapshot_version(large_snapshot, kBlocksPerChunk), version);
  EXPECT_EQ(get_replica().get_coverage().get_complete_through(), last_sequence);
}

}  // namespace
}  // namespace remora::store
