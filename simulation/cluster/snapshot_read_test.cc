// Reads of a snapshot while its members are slow, silent or incomplete.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class SnapshotReadTest : public IdleClusterFixture {
 protected:
  void TearDown() override {
    if (process) process->crash();
    IdleClusterFixture::TearDown();
  }

  void start_written_volume() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    for (const SectorRange& window : volume->data.get_windows())
      cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite, window);
    ASSERT_TRUE(simulation->run_for(1s));
  }
  // The reader runs in its own process, which has no local member.
  void open_new_snapshot() {
    SnapshotClient& client = simulation->get_snapshot_client();
    client.create_snapshots({volume});
    ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 20s));
    ASSERT_EQ(client.get_last_status(), absl::OkStatus());
    snapshot = volume->record.snapshots(0);
    ranges = list_window_ranges(*volume, snapshot.size_bytes());
    process.emplace(cluster->environment.scheduler, "reader");
    network.emplace(get_fabric(), *process, PeerRole::kAdministrator);
    channels.emplace(*process, *network, [this](const std::string& host) {
      return cluster->get_host(host).get_address();
    });
    reader.emplace(*process, *channels, "", snapshot,
                   [this](ResultCallback<proto::VolumeRecord> done) { done(volume->record); });
    reader->set_record(volume->record);
  }
  void start_read(BlockSet::Interval blocks) {
    ++pending_count;
    reader->read_blocks(blocks, [=, this](IoError error, const BlockListing&, Bytes data) {
      --pending_count;
      EXPECT_EQ(error, IoError::kNone);
      volume->snapshots.check_blocks(snapshot.id(), blocks.begin, data);
    });
  }
  bool wait_for_reads(Duration timeout) {
    return cluster->run_until([&] { return pending_count == 0; }, timeout);
  }
  // Every block of the windows has been written, and no other.
  void expect_complete_snapshot() {
    BlockSet written_blocks;
    for (const BlockSet::Interval& blocks : ranges) {
      start_read(blocks);
      written_blocks.add(blocks.begin, blocks.end);
    }
    EXPECT_TRUE(wait_for_reads(3s));
    const BlockIndex end_block(divide_rounding_up(snapshot.size_bytes(), kBlockBytes));
    for (BlockIndex block; block < end_block;) {
      ++pending_count;
      reader->list_blocks({block, end_block}, Sequence(),
                          [&](IoError error, const BlockListing& listing, Bytes) {
                            --pending_count;
                            EXPECT_EQ(error, IoError::kNone);
                            for (const BlockRun& run : listing.runs)
                              listed_blocks.add(run.first_block, run.first_block + run.block_count);
                            block = listing.end_block;
                          });
      ASSERT_TRUE(wait_for_reads(3s));
    }
    EXPECT_EQ(listed_blocks, written_blocks);
  }
  uint64_t count_disk_reads() {
    uint64_t read_count = 0;
    for (Host* host : {owner, first_peer, second_peer})
      read_count += host->get_device().get_disk().get_counters().read_count;
    return read_count;
  }

  static constexpr BlockSet::Interval kFirstBlock{BlockIndex(0), BlockIndex(1)};
  proto::Snapshot snapshot;
  std::vector<BlockSet::Interval> ranges;
  BlockSet listed_blocks;
  int pending_count = 0;
  std::optional<Process> process;
  std::optional<SimulatedNetwork> network;
  std::optional<rpc::HostChannels> channels;
  std::optional<MemberSnapshotReader> reader;
};

TEST_P(SnapshotReadTest, SaturatedDevicesServeEachReadAboutOnce) {
  constexpr int kReadCount = 6000;
  constexpr Duration kOperationTime = 10ms;
  ASSERT_NO_FATAL_FAILURE(start_written_volume());
  ASSERT_NO_FATAL_FAILURE(open_new_snapshot());
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  for (Host* host : {owner, first_peer, second_peer})
    host->get_device().get_disk().get_options().operation_time = kOperationTime;
  const uint64_t initial_count = count_disk_reads();
  for (int index = 0; index < kReadCount; ++index) start_read(kFirstBlock);
  // Its reply overtakes the queued reads.
  for (int index = 0; index < kCopyCount; ++index)
    reader->list_blocks(kFirstBlock, Sequence(), [](IoError, const BlockListing&, Bytes) {});
  EXPECT_TRUE(wait_for_reads(kReadCount * kOperationTime / kCopyCount * 5 / 4));
  EXPECT_GE(count_disk_reads() - initial_count, kReadCount);
  EXPECT_LT(count_disk_reads() - initial_count, kReadCount * 5 / 4);
}

TEST_P(SnapshotReadTest, SilentHostAndHungDeviceDelayNoRead) {
  ASSERT_NO_FATAL_FAILURE(start_written_volume());
  ASSERT_NO_FATAL_FAILURE(open_new_snapshot());
  get_fabric().block_link(first_peer->get_name(), process->get_name());
  second_peer->get_device().get_disk().set_hung(true);
  for (int round = 0; round < 300; ++round) {
    for (int index = 0; index < 4; ++index) start_read(kFirstBlock);
    ASSERT_TRUE(wait_for_reads(50ms)) << "round=" << round;
    ASSERT_TRUE(simulation->run_for(50ms));
  }
}

TEST_P(SnapshotReadTest, WritesOnSparesAreReadableWithoutTheOwner) {
  ASSERT_NO_FATAL_FAILURE(start_written_volume());
  for (Host* host : {first_peer, second_peer}) host->get_process().crash();
  ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));
  ASSERT_NO_FATAL_FAILURE(open_new_snapshot());
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(1s));
  stop_placement();
  owner->get_process().crash();
  // Only the spares have this block, and they lack the rest of its range.
  start_read(kFirstBlock);
  EXPECT_TRUE(wait_for_reads(1s));
  for (Host* host : {first_peer, second_peer}) host->start_daemon();
  ASSERT_TRUE(simulation->run_for(2s));
  expect_complete_snapshot();
}

TEST_P(SnapshotReadTest, MergedReadOfCopiesThatAreDamagedInDifferentBlocksIsSplit) {
  constexpr BlockSet::Interval kBlocks{BlockIndex(0), BlockIndex(3)};
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite, {0, 3 * kSectorsPerBlock});
  ASSERT_TRUE(simulation->run_for(10s));
  for (Host* host : {first_peer, second_peer}) host->get_process().crash();
  ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));
  ASSERT_NO_FATAL_FAILURE(open_new_snapshot());
  ASSERT_TRUE(simulation->run_for(1s));
  stop_placement();
  owner->get_process().crash();
  for (Host* host : {first_peer, second_peer}) host->start_daemon();
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_NO_FATAL_FAILURE(corrupt_block(*first_peer, BlockIndex(1)));
  ASSERT_NO_FATAL_FAILURE(corrupt_block(*second_peer, BlockIndex(2)));

  const auto read_blocks = [&](BlockSet::Interval blocks) {
    const auto result = std::make_shared<std::optional<IoError>>();
    reader->read_blocks(blocks,
                        [result](IoError error, const BlockListing&, Bytes) { *result = error; });
    std::ignore = cluster->run_until([&] { return result->has_value(); }, 10s);
    return *result;
  };
  EXPECT_EQ(read_blocks(kBlocks), IoError::kDamaged);  // The caller repeats it block by block.
  for (BlockIndex block = kBlocks.begin; block < kBlocks.end; ++block)
    EXPECT_EQ(read_blocks({block, block + 1}), IoError::kNone);

  for (BlockIndex block = kBlocks.begin; block < kBlocks.end;) {
    ++pending_count;
    reader->list_blocks({block, kBlocks.end}, Sequence(),
                        [&](IoError error, const BlockListing& listing, Bytes) {
                          --pending_count;
                          EXPECT_EQ(error, IoError::kNone);
                          for (const BlockRun& run : listing.runs) {
                            EXPECT_FALSE(run.is_zero);
                            listed_blocks.add(run.first_block, run.first_block + run.block_count);
                          }
                          block = listing.end_block;
                        });
    ASSERT_TRUE(wait_for_reads(3s));
  }
  EXPECT_EQ(listed_blocks, BlockSet(kBlocks.begin, kBlocks.end));
}

TEST_P(SnapshotReadTest, ReadWaitsWhileNoReachableMemberHasAWrite) {
  ASSERT_NO_FATAL_FAILURE(start_written_volume());
  for (Host* host : {first_peer, second_peer}) host->get_process().crash();
  ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));
  ASSERT_NO_FATAL_FAILURE(open_new_snapshot());
  stop_placement();
  for (Host* host : {owner, spare, second_spare}) host->get_process().crash();
  for (Host* host : {first_peer, second_peer}) host->start_daemon();
  start_read(kFirstBlock);
  EXPECT_FALSE(wait_for_reads(10s));
  spare->start_daemon();
  EXPECT_TRUE(wait_for_reads(5s));
}

TEST_P(SnapshotReadTest, ReadsOfACopyObeyTheCopyRate) {
  constexpr uint64_t kBytesPerSecond = 256 * kMiB;  // See start_idle_cluster().
  constexpr int kReadCount = 6000;
  ASSERT_NO_FATAL_FAILURE(start_written_volume());
  ASSERT_NO_FATAL_FAILURE(open_new_snapshot());
  reader->set_copy_purpose(proto::FILL_PURPOSE_OTHER);
  for (Host* host : {first_peer, second_peer}) host->get_process().crash();
  for (int index = 0; index < kReadCount; ++index) start_read(kFirstBlock);
  EXPECT_FALSE(wait_for_reads(Duration(1s) * kReadCount * kBlockBytes / kBytesPerSecond / 2));
  EXPECT_TRUE(wait_for_reads(5s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotReadTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace remora::sim
