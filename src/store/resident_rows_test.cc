#include "store/format/resident_rows.h"

#include <gtest/gtest.h>

#include <map>

#include "simulation/io/process.h"
#include "store/simulated_map_database.h"

namespace remora::store {
namespace {

constexpr uint64_t kSegmentCount = 20'000;
constexpr uint64_t kChunkCount = 5'000;
constexpr ReplicaKey kReplicaCount = 3;

class ResidentRowsTest : public testing::Test {
 protected:
  template <class Job>
  void run_update(Job job) {
    std::optional<absl::Status> result;
    database->update(job, [&](absl::Status status) { result = std::move(status); });
    ASSERT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
    ASSERT_EQ(result, absl::OkStatus());
  }

  // Returns the bytes that it wrote.
  size_t write_checkpoint() {
    size_t size_bytes = 0;
    run_update([&](MapReader&, MapBatch& batch) {
      rows.write_rows(batch, ++checkpoint_number);
      for (const auto& change : batch.changes) size_bytes += change.value.size();
      return absl::OkStatus();
    });
    return size_bytes;
  }

  void reload_rows() {
    rows = {};
    run_update([&](MapReader& reader, MapBatch&) {
      return rows.load_rows(reader, checkpoint_number, kSegmentCount);
    });
  }

  // Changes about one value in `stride`, a quarter of them to nothing.
  void change_values(uint64_t stride) {
    const auto draw_value = [&] {
      return random.draw_boolean(0.25) ? 0 : random.draw_integer(1, 8000);
    };
    for (ReplicaKey key = 1; key <= kReplicaCount; ++key) {
      for (uint64_t chunk = random.draw_index(stride); chunk < kChunkCount; chunk += stride) {
        const auto value = static_cast<uint32_t>(draw_value());
        const ChunkSummary summary{Sequence(value), Sequence(value / 2), value};
        rows.set_summary(key, ChunkIndex(chunk), summaries[{key, ChunkIndex(chunk)}] = summary);
      }
    }
    for (uint64_t segment = random.draw_index(stride); segment < kSegmentCount; segment += stride) {
      rows.set_segment_blocks(segment, segment_blocks[segment] = draw_value());
    }
  }

  void expect_current_values() {
    for (const auto& [key, summary] : summaries)
      ASSERT_EQ(rows.get_summary(key.first, key.second), summary);
    std::vector<uint32_t> loaded = rows.get_segment_blocks();
    loaded.resize(kSegmentCount);
    ASSERT_EQ(loaded, segment_blocks);
  }

  sim::Scheduler scheduler{1};
  sim::Random& random = scheduler.get_random();
  sim::Process process{scheduler, "host"};
  SimulatedMapState state;
  std::unique_ptr<MapDatabase> database = create_simulated_map_database(process, state);
  ResidentRows rows;
  uint64_t checkpoint_number = 0;
  std::map<std::pair<ReplicaKey, ChunkIndex>, ChunkSummary> summaries;
  std::vector<uint32_t> segment_blocks = std::vector<uint32_t>(kSegmentCount);
};

TEST_F(ResidentRowsTest, KeepsEveryValueAcrossRotationsAndReloads) {
  for (uint32_t round = 0; round < 6 * ResidentRows::kJournalSlotCount; ++round) {
    // Rarely so many changes that all rows are written, and sometimes none.
    if (random.draw_boolean(0.9))
      change_values(random.draw_boolean(0.01) ? 1 : random.draw_integer(50, 5000));
    write_checkpoint();
    if (!random.draw_boolean(0.1)) continue;
    reload_rows();
    ASSERT_NO_FATAL_FAILURE(expect_current_values());
  }
}

TEST_F(ResidentRowsTest, ScatteredChangesCostAFractionOfTheirRows) {
  change_values(1);
  const size_t all_bytes = write_checkpoint();
  for (uint32_t round = 0; round < 2 * ResidentRows::kJournalSlotCount; ++round) {
    change_values(kChunksPerGroup);
    ASSERT_LT(write_checkpoint(), all_bytes / 10);
  }
}

TEST_F(ResidentRowsTest, ConvertsTheRowsOfFormatVersionOneDespiteACorruptPage) {
  run_update([](MapReader&, MapBatch& batch) {
    proto::SegmentUsage usage;
    usage.set_live_blocks(kBlocksPerPage);
    put_row(batch, {Table::kSegmentUsage, 300}, usage);
    RunList page;
    for (uint64_t offset = 0; offset < kBlocksPerPage; ++offset)
      page.set_entry(offset, {Sequence(1), Address(1000), 0});
    proto::MapPage message;
    encode_page(page, /*is_zero_page=*/false, message);
    put_row(batch, get_page_key({2, 0}), message);
    batch.changes.push_back({MapBatch::Kind::kPut, encode_key({Table::kPage, 2, 1}), "corrupt"});
    return absl::OkStatus();
  });
  for (int boot = 0; boot < 2; ++boot) {
    reload_rows();
    EXPECT_EQ(rows.get_segment_blocks().at(300), kBlocksPerPage);
    EXPECT_EQ(rows.get_replica_blocks(2), kBlocksPerPage);
    write_checkpoint();
    EXPECT_FALSE(state.rows.contains(encode_key({Table::kSegmentUsage, 300})));
  }
}

}  // namespace
}  // namespace remora::store
