// For tests: an open store with one replica, and the versions that it is expected to have.
#pragma once

#include <map>

#include "store/format/map_rows.h"
#include "store/test_store.h"

namespace remora::store {

class StoreFixture : public testing::Test, protected TestStore {
 protected:
  static constexpr ReplicaId kReplicaId{1};
  static constexpr Epoch kEpoch{1};

  explicit StoreFixture(uint64_t segment_count = 64) : TestStore(1, segment_count) {}

  void SetUp() override {
    ASSERT_EQ(open(), absl::OkStatus());
    store_id = store->get_watermark().store_id;
    store->create_replica({kReplicaId, VolumeId(1), get_chunk_count(kMaxVolumeBytes)}, kEpoch);
  }

  Replica& get_replica() { return *store->find_replica(kReplicaId); }

  RecordHeader make_header(uint64_t first_block, uint32_t block_count, RecordKind kind) const {
    RecordHeader header{kEpoch, last_sequence + 1, BlockIndex(first_block), block_count, kind, {}};
    header.set_snapshot_stamp(stamp);
    return header;
  }

  // Appends a record, waits until it is durable, and commits it.
  IoError write(uint64_t first_block, uint32_t block_count, RecordKind kind = RecordKind::kData) {
    const RecordHeader header = make_header(first_block, block_count, kind);
    const IoError error = run_operation([&](auto done) {
      const IoError refusal = append_record(get_replica(), header, done);
      if (refusal != IoError::kNone) done(refusal);
    });
    if (error != IoError::kNone) return error;
    get_replica().commit(kEpoch, ++last_sequence);
    const BlockIndex end_block = header.first_block + block_count;
    versions.erase(versions.lower_bound(header.first_block), versions.lower_bound(end_block));
    for (uint64_t offset = 0; offset < header.get_data_block_count(); ++offset) {
      versions[header.first_block + offset] = last_sequence;
    }
    return IoError::kNone;
  }

  IoError fill(Replica& replica, const BlockRun& run) {
    TestBlocks blocks;
    if (!run.is_zero)
      blocks.add_blocks(replica.get_info().id, run.first_block, run.block_count, run.version);
    return run_operation([&](auto done) {
      replica.write_blocks(std::span(&run, 1), blocks.checksums, Buffer::copy_from(blocks.data),
                           done);
    });
  }

  IoError read_block(uint64_t block, Sequence min_version = {}) {
    std::vector<Sequence> read_versions;
    return read(get_replica(), std::array{BlockIndex(block)}, read_versions, min_version);
  }

  void expect_all_blocks_readable() {
    for (const auto& [block, version] : versions) {
      ASSERT_EQ(read_block(block.value(), version), IoError::kNone) << "block " << block.value();
    }
  }

  void restart() {
    crash();
    ASSERT_EQ(open(), absl::OkStatus());
  }

  // Returns the offsets in the data file that hold the current version of `block`.
  std::vector<uint64_t> find_copies(uint64_t block) {
    TestBlocks expected;
    expected.add_blocks(kReplicaId, BlockIndex(block), 1, versions.at(BlockIndex(block)));
    std::vector<uint64_t> offsets = disk.get_image().list_allocated_offsets();
    std::vector<std::byte> contents(kBlockBytes);
    std::erase_if(offsets, [&](uint64_t offset) {
      disk.get_image().read(offset, contents);
      return std::memcmp(contents.data(), expected.data.data(), kBlockBytes) != 0;
    });
    return offsets;
  }

  // Returns the number of summaries.
  uint64_t convert_summaries_to_version_two() {
    MapBatch batch;
    const auto parse_row = [&](const RowKey& key, google::protobuf::MessageLite& message) {
      const auto row = map_state.rows.extract(encode_key(key));
      return row && message.ParseFromString(row.mapped().substr(2 * sizeof(uint32_t)));
    };
    proto::StoreCheckpoint checkpoint;
    EXPECT_TRUE(parse_row({Table::kCheckpoint}, checkpoint));
    checkpoint.clear_initial_map_version();
    put_row(batch, {Table::kCheckpoint}, checkpoint);
    for (SegmentIndex segment = 0; segment < disk.get_size_bytes() / kMinSegmentBytes; ++segment) {
      proto::SegmentSummary summary;
      if (!parse_row({Table::kSegmentSummary, 0, segment}, summary)) continue;
      summary.clear_checksums();
      summary.clear_freed_extents();
      put_row(batch, {Table::kOldSegmentSummary, segment, 1}, summary);
    }
    for (const MapBatch::Change& change : batch.changes) map_state.rows[change.key] = change.value;
    return batch.changes.size() - 1;
  }

  StoreId store_id;
  Sequence last_sequence;
  Sequence stamp;
  std::map<BlockIndex, Sequence> versions;  // Of the blocks with data.
};

}  // namespace remora::store
