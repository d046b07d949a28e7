#include <gmock/gmock.h>

#include "store/log/log_attester.h"
#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

using testing::HasSubstr;

class StoreLoaderTest : public StoreFixture {
 protected:
  // Leaves each block in a batch of its own, after the last checkpoint.
  void write_batches(uint64_t count, uint32_t block_count = 1) {
    map_state.max_latency = 1000h;
    for (uint64_t index = 0; index < count; ++index) {
      ASSERT_EQ(write(index * block_count, block_count), IoError::kNone);
    }
    map_state.max_latency = 1ms;
  }

  void expect_new_empty_store() {
    options.is_format_requested = true;
    ASSERT_EQ(open(), absl::OkStatus());
    options.is_format_requested = false;
    EXPECT_NE(store->get_watermark().store_id, store_id);
    EXPECT_TRUE(store->get_replicas().empty());
  }

  void expect_refusal(std::string_view cause,
                      absl::StatusCode code = absl::StatusCode::kFailedPrecondition) {
    const uint64_t mutation_count = disk.get_counters().count_mutations();
    const auto rows = map_state.rows;
    const absl::Status status = open();
    EXPECT_EQ(status.code(), code);
    EXPECT_THAT(std::string(status.message()), HasSubstr(std::string(cause)));
    EXPECT_EQ(disk.get_counters().count_mutations(), mutation_count);
    EXPECT_EQ(map_state.rows, rows);
    crash();
  }

  // The store stays unchanged until a format is requested.
  void expect_damage() {
    expect_refusal("", absl::StatusCode::kDataLoss);
    map_state.rows.clear();
    expect_new_empty_store();
  }

  SequenceSet get_received_sequences() {
    SequenceSet sequences = get_replica().get_coverage().get_run(ChunkIndex(0)).sequences;
    for (const EpochTail& tail : get_replica().get_tails()) sequences.add(tail.sequences);
    return sequences;
  }

  // Returns the previous format version of the superblock's slot.
  uint32_t exchange_format_version(uint64_t slot_index, uint32_t version) {
    std::array<uint32_t, kBlockBytes / sizeof(uint32_t)> slot{};
    disk.get_image().read(slot_index * kBlockBytes, std::as_writable_bytes(std::span(slot)));
    std::swap(slot[1], version);
    slot[0] = compute_checksum(std::as_bytes(std::span(slot).subspan(1)));
    disk.get_image().write(slot_index * kBlockBytes, std::as_bytes(std::span(slot)), true);
    return version;
  }

  BatchHeader read_batch_header(uint64_t offset_bytes) {
    std::vector<std::byte> block(kBlockBytes);
    disk.get_image().read(offset_bytes, block);
    Bytes bytes = block;
    return consume_struct<BatchHeader>(bytes).value_or(BatchHeader());
  }
};

TEST_F(StoreLoaderTest, RefusesStoreOfAnotherHost) {
  write_batches(1);
  crash();
  options.host_name = "host2";
  expect_refusal("data file belongs to host 'host1', not to host 'host2'");
  disk.get_image() = {};
  expect_refusal("map database belongs to host 'host1'");
}

// As when two block devices exchange their names.
TEST_F(StoreLoaderTest, RefusesDataFileOfAnotherStoreOfTheHost) {
  crash();
  const sim::DiskImage other_image = std::exchange(disk.get_image(), {});
  expect_damage();
  crash();
  disk.get_image() = other_image;
  expect_refusal("belong to different stores");
}

TEST_F(StoreLoaderTest, RefusesUnknownFormatVersion) {
  crash();
  exchange_format_version(0, 3);
  expect_refusal("format version 3");
}

TEST_F(StoreLoaderTest, ConvertsDataFileVersionOneAcrossAPowerLossAtEachStep) {
  for (uint64_t crash_point = 1; crash_point <= 4; ++crash_point) {
    write_batches(3);
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    crash();
    EXPECT_EQ(exchange_format_version(0, 1), 2);
    EXPECT_EQ(exchange_format_version(1, 1), 2);
    disk.crash_at_mutation(crash_point, sim::CrashKind::kPowerLoss);
    ASSERT_TRUE(absl::IsAborted(open()));
    restart();
    expect_all_blocks_readable();
  }
}

TEST_F(StoreLoaderTest, RefusesDiskWithTooFewSegments) {
  TestStore small(1, kMinSegmentCount - 1);
  EXPECT_THAT(small.open().ToString(), HasSubstr("less than 16 segments"));
}

TEST_F(StoreLoaderTest, UnreadableDiskIsNotFormatted) {
  write_batches(1);
  crash();
  disk.get_options().read_failure_probability = 1;
  EXPECT_EQ(open().code(), absl::StatusCode::kUnavailable);
  disk.get_options().read_failure_probability = 0;
  restart();
  EXPECT_EQ(store->get_watermark().store_id, store_id);
}

TEST_F(StoreLoaderTest, EmptyMapDatabaseIsDamage) {
  write_batches(1);
  crash();
  map_state.rows.clear();
  expect_damage();
}

TEST_F(StoreLoaderTest, RefusesToFormatDataFileOfAnotherHost) {
  crash();
  map_state.rows.clear();
  options.host_name = "host2";
  options.is_format_requested = true;
  expect_refusal("data file belongs to host 'host1'");
}

TEST_F(StoreLoaderTest, MissingDataFileIsDamage) {
  write_batches(1);
  restart();
  crash();
  disk.get_image() = {};
  expect_damage();
}

TEST_F(StoreLoaderTest, MapDatabaseOneCheckpointBehindIsDamage) {
  const SimulatedMapState snapshot = map_state;
  write_batches(1);
  restart();
  crash();
  map_state = snapshot;
  expect_damage();
}

TEST_F(StoreLoaderTest, DataFileOneCheckpointBehindIsDamage) {
  const sim::DiskImage snapshot = disk.get_image();
  write_batches(1);
  restart();
  crash();
  disk.get_image() = snapshot;
  expect_damage();
}

TEST_F(StoreLoaderTest, CorruptReplicaRowIsDamage) {
  write_batches(1);
  restart();
  crash();
  ++map_state.rows.lower_bound("R")->second.back();
  expect_damage();
}

TEST_F(StoreLoaderTest, SurvivesLossOfEitherSuperblockSlot) {
  write_batches(1);
  for (const uint64_t slot : {0, 1}) {
    disk.get_image().flip_bit((slot * kBlockBytes) + 30);
    restart();
    ASSERT_EQ(store->get_watermark().store_id, store_id);
  }
}

TEST_F(StoreLoaderTest, CorruptHeaderOfDurableBatchIsDamage) {
  constexpr uint64_t kBatchCount = 6;  // Two in each segment.
  write_batches(kBatchCount, kMaxTransferBlocks);
  crash();
  const sim::DiskImage image = disk.get_image();
  const SimulatedMapState map_snapshot = map_state;
  for (uint64_t index = 0; index + 1 < kBatchCount; ++index) {
    SCOPED_TRACE(index);
    disk.get_image() = image;
    map_state = map_snapshot;
    disk.get_image().flip_bit(find_copies(index * kMaxTransferBlocks).at(0) - kBlockBytes + 60);
    expect_damage();
    crash();
  }
}

TEST_F(StoreLoaderTest, CorruptDataOfDurableBatchIsOneDamagedBlock) {
  write_batches(3);
  disk.get_image().flip_bit(find_copies(1).at(0));
  restart();
  ASSERT_EQ(store->get_watermark().store_id, store_id);
  EXPECT_EQ(get_received_sequences(), SequenceSet(Sequence(1), Sequence(4)));
  EXPECT_EQ(read_block(0), IoError::kNone);
  EXPECT_EQ(read_block(1), IoError::kDamaged);
}

TEST_F(StoreLoaderTest, CorruptDataOfLastBatchIsOneDamagedBlockOnceAttested) {
  write_batches(2);
  scheduler.run_for(2 * LogAttester::kDelay);
  disk.get_image().flip_bit(find_copies(1).at(0));
  restart();
  ASSERT_EQ(store->get_watermark().store_id, store_id);
  EXPECT_EQ(get_received_sequences(), SequenceSet(Sequence(1), Sequence(3)));
  EXPECT_EQ(read_block(0), IoError::kNone);
}

TEST_F(StoreLoaderTest, CorruptHeaderOfLastBatchIsDamageAfterACleanShutdown) {
  write_batches(2);
  close_store();
  crash();
  disk.get_image().flip_bit(find_copies(1).at(0) - kBlockBytes + 60);
  expect_damage();
}

TEST_F(StoreLoaderTest, CorruptAttestationAloneLosesNothing) {
  write_batches(2);
  scheduler.run_for(2 * LogAttester::kDelay);
  disk.get_image().flip_bit((kAttestationAddress.value() * kBlockBytes) + 30);
  restart();
  ASSERT_EQ(store->get_watermark().store_id, store_id);
  EXPECT_EQ(get_received_sequences(), SequenceSet(Sequence(1), Sequence(3)));
}

TEST_F(StoreLoaderTest, IdleLogIsAttestedOnce) {
  write_batches(1);
  const uint64_t write_count = disk.get_counters().synced_write_count;
  scheduler.run_for(20 * LogAttester::kDelay);
  EXPECT_EQ(disk.get_counters().synced_write_count, write_count + 1);
}

TEST_F(StoreLoaderTest, BatchBehindTornOneNeverReturns) {
  write_batches(1);
  // Two batches in flight, of which the first is torn. The large record closes the second.
  disk.get_options().latency = {1ms, 1ms};
  for (const uint64_t block : {1, 2, 32}) {
    const RecordHeader header = make_header(block, block < 32 ? 1 : 32, RecordKind::kData);
    ASSERT_EQ(append_record(get_replica(), header, [](IoError) {}), IoError::kNone);
    versions[header.first_block] = ++last_sequence;
    scheduler.run_for(10us);
  }
  scheduler.run_for(1ms);
  disk.get_image().flip_bit(find_copies(1).at(0));
  // The third batch is in flight, and would show that the first was durable.
  const sim::DiskImage image = disk.get_image();
  crash();
  disk.get_image() = image;
  ASSERT_EQ(open(), absl::OkStatus());
  ASSERT_EQ(get_received_sequences(), SequenceSet(Sequence(1), Sequence(2)));

  last_sequence = Sequence(1);
  ASSERT_EQ(write(1, 1), IoError::kNone);  // Replaces exactly the torn batch.
  ASSERT_EQ(find_copies(1).at(0) + (2 * kBlockBytes), find_copies(2).at(0));
  restart();
  EXPECT_EQ(get_received_sequences(), SequenceSet(Sequence(1), Sequence(3)));
}

TEST_F(StoreLoaderTest, GuestDataThatImitatesBatchIsNotReplayed) {
  write_batches(1);
  // Everything but the secret nonce is right: it claims that the batch which holds it was durable.
  BatchHeader header = read_batch_header(find_copies(0).at(0) - kBlockBytes);
  const uint64_t enclosing_offset = (header.address.value() + 2) * kBlockBytes;
  header = {.nonce = store_id.value(),
            .position = header.position + 2,
            .durable_position = header.position + 2,
            .address = header.address + 3,
            .next_segment = header.next_segment};
  std::vector<std::byte> imitation(kBlockBytes);
  encode_batch_header(header, imitation);
  const std::array checksums{compute_checksum(imitation)};
  const RecordView record{make_header(1, 1, RecordKind::kData), checksums, imitation};
  const IoError error = run_operation(
      [&](auto done) { ASSERT_EQ(get_replica().append(record, done), IoError::kNone); });
  ASSERT_EQ(error, IoError::kNone);
  ASSERT_EQ(read_batch_header(enclosing_offset + kBlockBytes).position, header.position);
  disk.get_image().flip_bit(enclosing_offset);
  restart();
  ASSERT_EQ(store->get_watermark().store_id, store_id);
  EXPECT_EQ(get_received_sequences(), SequenceSet(Sequence(1), Sequence(2)));
}

}  // namespace
}  // namespace remora::store
