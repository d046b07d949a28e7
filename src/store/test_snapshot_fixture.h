// For tests: a store whose replica has snapshots.
#pragma once

#include "store/test_store_fixture.h"

namespace remora::store {

class SnapshotFixture : public StoreFixture {
 protected:
  SnapshotFixture() : StoreFixture(128) {}

  Sequence create_snapshot() {
    write_version(0, 0, RecordKind::kRelease);
    get_replica().merge_snapshots({{last_sequence}, Sequence()});
    return stamp = last_sequence;
  }

  void delete_snapshot(Sequence snapshot) {
    const auto sequences = get_replica().get_snapshots().get_sequences();
    std::vector remaining(sequences.begin(), sequences.end());
    std::erase(remaining, snapshot);
    get_replica().merge_snapshots({remaining, last_sequence});
  }

  Sequence write_version(uint64_t first_block, uint32_t block_count = 1,
                         RecordKind kind = RecordKind::kData) {
    EXPECT_EQ(write(first_block, block_count, kind), IoError::kNone);
    return last_sequence;
  }

  void run_checkpoint() {
    EXPECT_EQ(wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); }),
              absl::OkStatus());
  }

  IoError read_snapshot_block(Sequence snapshot, uint64_t block, Sequence min_version = {}) {
    const std::array blocks{BlockIndex(block)};
    return run_read(get_replica(), blocks, last_read_versions, [&](auto done) {
      get_replica().read_snapshot_blocks(snapshot, blocks, min_version, ReadPriority::kGuest, done);
    });
  }

  // Returns nothing if the read fails.
  std::optional<Sequence> read_snapshot_version(Sequence snapshot, uint64_t block) {
    if (read_snapshot_block(snapshot, block) != IoError::kNone) return std::nullopt;
    return last_read_versions.at(0);
  }

  uint64_t get_retained_block_count() const {
    return store->get_usage().retained_bytes / kBlockBytes;
  }

  uint64_t count_rows(Table table) const {
    return std::ranges::count(map_state.rows, static_cast<char>(table),
                              [](const auto& row) { return row.first.front(); });
  }

  std::vector<Sequence> last_read_versions;
};

}  // namespace remora::store
