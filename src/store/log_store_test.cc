#include "store/device/device.h"
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

using LogStoreTest = StoreFixture;

TEST_F(LogStoreTest, AppendsOfOneIterationShareOneSyncedWrite) {
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  scheduler.run_for(1s);
  const sim::DiskCounters before = disk.get_counters();
  std::vector<Sequence> acknowledged;
  for (uint64_t block = 0; block < 20; ++block, ++last_sequence) {
    const RecordHeader header = make_header(block, 1, RecordKind::kData);
    const auto acknowledge = [&, header](IoError) { acknowledged.push_back(header.sequence); };
    ASSERT_EQ(append_record(get_replica(), header, acknowledge), IoError::kNone);
  }
  ASSERT_TRUE(scheduler.run_until([&] { return acknowledged.size() == 20; }));
  EXPECT_TRUE(std::ranges::is_sorted(acknowledged));
  EXPECT_EQ(disk.get_counters().count_mutations(), before.count_mutations() + 1);
  EXPECT_EQ(disk.get_counters().written_bytes, before.written_bytes + (21 * kBlockBytes));
}

TEST_F(LogStoreTest, CommitAndRepeatedFlushStartNoWrite) {
  scheduler.run_for(20s);
  ASSERT_EQ(write(0, 1), IoError::kNone);
  const uint64_t mutation_count = disk.get_counters().count_mutations() + 1;  // The attestation.
  scheduler.run_for(1s);
  EXPECT_EQ(disk.get_counters().count_mutations(), mutation_count);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  EXPECT_EQ(disk.get_counters().count_mutations(), mutation_count + 1);
}

TEST_F(LogStoreTest, CloseAtAnyPointOfACheckpointKeepsEveryWrite) {
  for (uint64_t step = 0; step < 40; ++step) {
    ASSERT_EQ(write(step, 3), IoError::kNone);
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    store->write_checkpoint([](const absl::Status&) {});
    scheduler.run_for(step * map_state.max_latency / 20);
    close_store();
    const auto closed_rows = map_state.rows;
    scheduler.run_for(1s);
    EXPECT_EQ(map_state.rows, closed_rows);
    restart();
    expect_all_blocks_readable();
  }
}

TEST_F(LogStoreTest, SizeEstimateFollowsWritesAndDiscards) {
  ASSERT_EQ(write(0, 3), IoError::kNone);
  EXPECT_EQ(get_replica().estimate_live_bytes(), 3 * kBlockBytes);
  scheduler.run_for(60s);
  EXPECT_EQ(get_replica().estimate_live_bytes(), 3 * kBlockBytes);
  restart();
  EXPECT_EQ(get_replica().estimate_live_bytes(), 3 * kBlockBytes);
  ASSERT_EQ(write(0, kBlocksPerChunk, RecordKind::kZero), IoError::kNone);
  scheduler.run_for(1s);
  EXPECT_EQ(get_replica().estimate_live_bytes(), 0);
}

TEST_F(LogStoreTest, IdleStoreRunsNoEvents) {
  ASSERT_EQ(write(0, 1), IoError::kNone);
  scheduler.run_for(30s);
  const uint64_t event_count = scheduler.get_event_count();
  scheduler.run_for(1h);
  EXPECT_EQ(scheduler.get_event_count(), event_count);
}

TEST_F(LogStoreTest, AppendsDoNotWaitForMapDatabase) {
  map_state.max_latency = 1000h;
  const Duration start = scheduler.get_time();
  for (uint64_t index = 0; index < 200; ++index) ASSERT_EQ(write(index * 100, 4), IoError::kNone);
  EXPECT_LT(scheduler.get_time() - start, 1s);
}

TEST_F(LogStoreTest, RejectsDataThatDoesNotMatchItsChecksum) {
  TestBlocks blocks;
  blocks.add_blocks(kReplicaId, BlockIndex(0), 1, Sequence(1));
  ++blocks.checksums[0];
  const RecordView record{make_header(0, 1, RecordKind::kData), blocks.checksums, blocks.data};
  EXPECT_EQ(get_replica().append(record, [](IoError) { FAIL(); }), IoError::kDamaged);
  EXPECT_TRUE(get_replica().get_tails().empty());
}

TEST_F(LogStoreTest, RefusesAppendsBeyondQueueLimit) {
  IoError error = IoError::kNone;
  for (; error == IoError::kNone; ++last_sequence) {
    error = append_record(get_replica(), make_header(0, 1, RecordKind::kZero), [](IoError) {});
  }
  EXPECT_EQ(error, IoError::kQueueFull);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  EXPECT_EQ(write(0, 1), IoError::kNone);
}

TEST_F(LogStoreTest, ReadFailsForVersionBelowMinimum) {
  ASSERT_EQ(write(5, 1), IoError::kNone);
  EXPECT_EQ(read_block(5, Sequence(1)), IoError::kNone);
  EXPECT_EQ(read_block(5, Sequence(2)), IoError::kOutdated);
  EXPECT_EQ(read_block(6, Sequence(1)), IoError::kOutdated);
}

TEST_F(LogStoreTest, ListsOnlyRecentVersionsOfThinReplica) {
  constexpr uint64_t kLastBlock = (kMaxVolumeBytes / kBlockBytes) - 1;
  ASSERT_EQ(write(7, 2), IoError::kNone);
  ASSERT_EQ(write(kLastBlock - 2, 3), IoError::kNone);
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  const std::vector<BlockRun> runs = list(get_replica(), Sequence(2));
  ASSERT_EQ(runs.size(), 1);
  EXPECT_EQ(runs[0].first_block.value(), kLastBlock - 2);
  EXPECT_EQ(runs[0].block_count, 3);
  expect_all_blocks_readable();
}

TEST_F(LogStoreTest, DiscardOfWholeChunksNeedsNoPages) {
  constexpr uint64_t kRecordCount = 100;  // Of 1 GiB each.
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    ASSERT_EQ(write(index * kMaxZeroBlocks, kMaxZeroBlocks, RecordKind::kZero), IoError::kNone);
  }
  ASSERT_EQ(flush(get_replica()), IoError::kNone);
  restart();
  size_t map_bytes = 0;
  for (const auto& [key, value] : map_state.rows) map_bytes += key.size() + value.size();
  EXPECT_LT(map_bytes, kRecordCount * kKiB);
  EXPECT_EQ(read_block(kMaxZeroBlocks, Sequence(2)), IoError::kNone);
  uint64_t listed_blocks = 0;
  for (const BlockRun& run : list(get_replica()))
    listed_blocks += run.is_zero ? run.block_count : 0;
  EXPECT_EQ(listed_blocks, kRecordCount * kMaxZeroBlocks);

  ASSERT_EQ(run_operation([&](auto done) { store->delete_replica(kReplicaId, 1, done); }),
            IoError::kNone);
  scheduler.run_for(5s);
  EXPECT_EQ(map_state.rows.size(), 2);  // The checkpoint and the deletion marker.
}

TEST_F(LogStoreTest, DeletionMarkersSurviveReplayAndCheckpoints) {
  const auto delete_replica = [&](ReplicaId id, int64_t revision) {
    ASSERT_EQ(run_operation([&](auto done) { store->delete_replica(id, revision, done); }),
              IoError::kNone);
  };
  store->create_replica({ReplicaId(9), VolumeId(7), 1}, kEpoch);
  delete_replica(ReplicaId(9), 41);
  scheduler.run_for(20s);
  delete_replica(kReplicaId, 42);
  delete_replica(kReplicaId, 43);
  delete_replica(ReplicaId(5), 44);
  const std::vector<DeletedReplica> expected{{kReplicaId, VolumeId(1), 42},
                                             {ReplicaId(9), VolumeId(7), 41}};
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_EQ(store->get_deleted_replicas(), expected);
    restart();
  }
}

TEST_F(LogStoreTest, RenamedReplicaKeepsItsDataAndLeavesAMarker) {
  constexpr ReplicaId kNewId(9);
  ASSERT_EQ(write(0, 8), IoError::kNone);
  get_replica().mark_promoted();
  get_replica().set_label("label");
  scheduler.run_for(20s);
  ASSERT_EQ(write(8, 8), IoError::kNone);
  ASSERT_EQ(flush(store->rename_replica(kReplicaId, kNewId, 42)), IoError::kNone);
  const std::vector<DeletedReplica> expected_markers{{kReplicaId, VolumeId(1), 42}};
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_EQ(store->get_deleted_replicas(), expected_markers);
    ASSERT_EQ(store->get_replicas(), std::vector{store->find_replica(kNewId)});
    Replica& replica = *store->find_replica(kNewId);
    EXPECT_EQ(replica.get_info().id, kNewId);
    EXPECT_FALSE(replica.is_promoted());
    EXPECT_EQ(replica.get_label(), "label");
    EXPECT_EQ(replica.get_coverage().get_complete_through(), Sequence(2));
    EXPECT_EQ(list(replica).size(), 2);
    restart();
  }
}

TEST_F(LogStoreTest, RecreatedReplicaHasNoneOfDeletedReplicasData) {
  ASSERT_EQ(write(0, 8), IoError::kNone);
  scheduler.run_for(20s);
  store->delete_replica(kReplicaId, 1, [](IoError) {});
  ASSERT_EQ(flush(store->create_replica({kReplicaId, VolumeId(2), 1}, kEpoch)), IoError::kNone);
  EXPECT_EQ(read_block(0, Sequence(1)), IoError::kOutdated);
  restart();
  EXPECT_EQ(get_replica().get_info().volume_id, VolumeId(2));
  EXPECT_TRUE(list(get_replica()).empty());
}

TEST_F(LogStoreTest, CheckpointWaitsForBatchesThatItRefersTo) {
  disk.get_options().latency = {1s, 1s};
  bool is_acknowledged = false;
  const RecordHeader header = make_header(0, 1, RecordKind::kData);
  ASSERT_EQ(append_record(get_replica(), header, [&](IoError) { is_acknowledged = true; }),
            IoError::kNone);
  scheduler.run_for(1ms);
  disk.get_options() = {};
  wait_for<absl::Status>([&](auto done) { store->set_boot_count(1, done); });
  EXPECT_TRUE(is_acknowledged);
}

TEST_F(LogStoreTest, RunningCheckpointDoesNotRestoreTrimmedChunk) {
  ASSERT_EQ(write(0, 8), IoError::kNone);
  bool is_checkpointed = false;
  store->set_boot_count(1, [&](const absl::Status&) { is_checkpointed = true; });
  scheduler.run_for(10us);
  get_replica().trim(last_sequence);
  ASSERT_TRUE(scheduler.run_until([&] { return is_checkpointed; }));
  EXPECT_TRUE(get_replica().get_data_chunks().empty());
  EXPECT_EQ(read_block(0, last_sequence), IoError::kOutdated);
}

TEST_F(LogStoreTest, WriteAfterATrimIsVisibleThroughoutTheirCheckpoint) {
  ASSERT_EQ(write(0, 1), IoError::kNone);
  get_replica().trim(last_sequence);
  for (uint64_t block = 0; block < 48; block += 16) ASSERT_EQ(write(block, 16), IoError::kNone);
  store->write_checkpoint([](const absl::Status&) {});
  for (int step = 0; step < 1000; ++step) {
    get_replica().read_blocks(
        std::array{BlockIndex(0)}, Sequence(2), ReadPriority::kGuest,
        [](IoError error, const BlockData&) { EXPECT_EQ(error, IoError::kNone); });
    scheduler.run_for(10us);
  }
}

TEST_F(LogStoreTest, BootCountIsDurable) {
  EXPECT_EQ(wait_for<absl::Status>([&](auto done) { store->set_boot_count(7, done); }),
            absl::OkStatus());
  restart();
  EXPECT_EQ(store->get_watermark().boot_count, 7);
}

class StoreHangTest : public StoreFixture {
 protected:
  bool poll_for_hang(Duration duration = 10s) {
    for (; duration > 0s; duration -= 1s) {
      scheduler.run_for(1s);
      if (store->get_activity().is_unresponsive) return true;
    }
    return false;
  }
};

TEST_F(StoreHangTest, IsUnresponsiveWhileItsMapIsFrozenButNotWhileItIsFull) {
  for (bool* fault : {&map_state.is_frozen, &map_state.is_full}) {
    *fault = true;
    store->write_checkpoint([](const absl::Status&) {});
    EXPECT_EQ(poll_for_hang(20s), map_state.is_frozen);
    *fault = false;
    EXPECT_FALSE(poll_for_hang());
  }
}

// The destructor of a RingDisk would block its event loop until the read completes.
TEST_F(StoreHangTest, ClosesOnlyOnceNoDiskRequestIsPending) {
  const auto database = create_simulated_map_database(process, map_state);
  Device device(process, disk, *database);
  disk.set_hung(true);
  device.read(Address(), Buffer(kBlockBytes), [](IoError) {});
  bool is_closed = false;
  device.close([&] { is_closed = true; });
  scheduler.run_for(1s);
  EXPECT_FALSE(is_closed);
  disk.set_hung(false);
  scheduler.run_for(1s);
  EXPECT_TRUE(is_closed);
}

TEST_F(StoreHangTest, IsUnresponsiveOnlyWhileItsDiskCompletesNothing) {
  EXPECT_FALSE(poll_for_hang());
  disk.get_options().latency = {60s, 60s};
  bool is_durable = false;
  store->set_boot_count(1, [&](const absl::Status&) { is_durable = true; });
  EXPECT_TRUE(poll_for_hang());
  disk.get_options() = {};
  scheduler.run_for(61s);
  EXPECT_TRUE(is_durable);
  EXPECT_FALSE(poll_for_hang());
}

enum class Failure : uint8_t { kWrite, kSync, kMapUpdate };

class StoreFailureTest : public StoreFixture, public testing::WithParamInterface<Failure> {};

TEST_P(StoreFailureTest, TakesStoreOutOfServiceAndKeepsAcknowledgedData) {
  ASSERT_EQ(write(0, 4), IoError::kNone);
  disk.get_options().write_failure_probability = GetParam() == Failure::kWrite ? 1 : 0;
  disk.get_options().sync_failure_probability = GetParam() == Failure::kSync ? 1 : 0;
  map_state.fails_updates = GetParam() == Failure::kMapUpdate;
  for (uint64_t block = 4; write(block, 1) == IoError::kNone; ++block) ASSERT_LT(block, 1000);
  disk.get_options() = {};
  map_state.fails_updates = false;
  const uint64_t mutation_count = disk.get_counters().count_mutations();

  EXPECT_FALSE(store->get_health().ok());
  EXPECT_EQ(write(0, 1), IoError::kDeviceFailed);
  EXPECT_EQ(flush(get_replica()), IoError::kDeviceFailed);
  EXPECT_EQ(read_block(0), IoError::kDeviceFailed);
  EXPECT_EQ(fill(get_replica(), {BlockIndex(0), 1, Sequence(1), false}), IoError::kDeviceFailed);
  EXPECT_NE(wait_for<absl::Status>([&](auto done) { store->set_boot_count(1, done); }),
            absl::OkStatus());
  EXPECT_EQ(run_operation([&](auto done) { store->delete_replica(kReplicaId, 1, done); }),
            IoError::kDeviceFailed);
  scheduler.run_for(20s);
  EXPECT_EQ(disk.get_counters().count_mutations(), mutation_count);

  restart();
  get_replica().commit(kEpoch, last_sequence);
  expect_all_blocks_readable();
}

INSTANTIATE_TEST_SUITE_P(Failures, StoreFailureTest,
                         testing::Values(Failure::kWrite, Failure::kSync, Failure::kMapUpdate));

}  // namespace
}  // namespace remora::store
