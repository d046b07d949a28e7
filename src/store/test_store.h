// For tests: a store on a simulated disk, and block contents that identify their origin.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <set>

#include "simulation/io/simulated_disk.h"
#include "store/log_store.h"
#include "store/simulated_map_database.h"

namespace remora::store {

// Block data with its checksums.
struct TestBlocks {
  std::vector<std::byte> data;
  std::vector<uint32_t> checksums;

  void add_blocks(ReplicaId id, BlockIndex first_block, uint64_t block_count, Sequence version) {
    for (BlockIndex block = first_block; block < first_block + block_count; ++block) {
      std::array<uint64_t, kBlockBytes / sizeof(uint64_t)> words;
      std::iota(words.begin(), words.end(),
                (id.value() << 56U) + (block.value() << 32U) + (version.value() << 9U));
      const Bytes bytes = std::as_bytes(std::span(words));
      data.resize(data.size() + kBlockBytes);
      std::memcpy(&data[data.size() - kBlockBytes], bytes.data(), kBlockBytes);
      checksums.push_back(compute_checksum(bytes));
    }
  }
};

inline IoError append_record(Replica& replica, const RecordHeader& header,
                             Replica::Completion done) {
  TestBlocks blocks;
  blocks.add_blocks(replica.get_info().id, header.first_block, header.get_data_block_count(),
                    header.sequence);
  return replica.append({header, blocks.checksums, blocks.data}, std::move(done));
}

// Checks that each block has the contents of its version.
inline void expect_valid_contents(ReplicaId id, std::span<const BlockIndex> blocks,
                                  const BlockData& result) {
  TestBlocks expected;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (result.stored_mask[index]) {
      expected.add_blocks(id, blocks[index], 1, result.versions[index]);
    } else {
      expected.data.resize(expected.data.size() + kBlockBytes);
      expected.checksums.push_back(0);
    }
  }
  ASSERT_EQ(result.data.size(), expected.data.size());
  EXPECT_EQ(std::memcmp(result.data.data(), expected.data.data(), expected.data.size()), 0);
  EXPECT_TRUE(std::ranges::equal(result.checksums, expected.checksums));
}

// Checks that no version of a block is listed twice.
inline std::set<BlockVersion> expand_runs(std::span<const BlockRun> runs) {
  std::set<BlockVersion> versions;
  for (const BlockRun& run : runs) {
    for (uint64_t offset = 0; offset < run.block_count; ++offset) {
      EXPECT_TRUE(versions.insert({run.first_block + offset, run.version}).second);
    }
  }
  return versions;
}

struct TestStore {
  explicit TestStore(uint64_t seed = 1, uint64_t segment_count = 64)
      : scheduler(seed),
        process(scheduler, "host1"),
        disk(process, segment_count * kMinSegmentBytes) {
    spdlog::set_level(spdlog::level::off);
  }

  // Returns kAborted if the process crashes meanwhile.
  absl::Status open() {
    return wait_for<absl::Status>([&](StatusCallback done) {
             store =
                 open_store(*loop, *data_file, create_simulated_map_database(process, map_state),
                            options, std::move(done));
           })
        .value_or(absl::AbortedError("the process crashed"));
  }

  void close_store() {
    EXPECT_TRUE(wait_for<bool>([&](auto done) { store->close([done] { done(true); }); }));
  }

  void crash(sim::CrashKind kind = sim::CrashKind::kPowerLoss) {
    if (!process.is_crashed()) process.crash(kind);
    store.reset();
    process.restart();
  }

  // Calls `start` with a completion and returns its argument, or nothing after a crash.
  template <class Result, class Start>
  std::optional<Result> wait_for(Start start) {
    std::optional<Result> result;
    start([&result](Result value) { result = std::move(value); });
    EXPECT_TRUE(scheduler.run_until([&] { return result || process.is_crashed(); }));
    return result;
  }

  // Calls `start` with a completion and returns its argument.
  template <class Start>
  IoError run_operation(Start start) {
    return wait_for<IoError>(start).value_or(IoError::kDeviceFailed);
  }

  IoError flush(Replica& replica) {
    return run_operation([&](auto done) { replica.flush(std::move(done)); });
  }

  // Calls `start` with the completion of a read of `blocks`. Returns their versions, and checks
  // their contents.
  template <class Start>
  IoError run_read(Replica& replica, std::span<const BlockIndex> blocks,
                   std::vector<Sequence>& versions, Start start) {
    return run_operation([&](auto done) {
      start([&, done](IoError error, const BlockData& data) {
        if (error == IoError::kNone) expect_valid_contents(replica.get_info().id, blocks, data);
        versions.assign(data.versions.begin(), data.versions.end());
        done(error);
      });
    });
  }

  IoError read(Replica& replica, std::span<const BlockIndex> blocks,
               std::vector<Sequence>& versions, Sequence min_version = {}) {
    return run_read(replica, blocks, versions, [&](auto done) {
      replica.read_blocks(blocks, min_version, ReadPriority::kGuest, done);
    });
  }

  // Calls `start` with blocks and the completion of their listing, until all blocks are listed.
  template <class Start>
  std::vector<BlockRun> run_listings(Replica& replica, Start start) {
    std::vector<BlockRun> runs;
    const BlockIndex end_block = get_first_block(ChunkIndex(replica.get_info().chunk_count));
    for (BlockIndex block; block < end_block && !testing::Test::HasFailure();) {
      const IoError error = run_operation([&](auto done) {
        start(BlockSet(block, end_block), [&, done](IoError error, BlockListing listing) {
          EXPECT_GT(listing.end_block, block);
          for (const BlockRun& run : listing.runs) {
            EXPECT_GE(run.first_block, block);
            EXPECT_LE(run.first_block + run.block_count, listing.end_block);
          }
          block = listing.end_block;
          runs.insert(runs.end(), listing.runs.begin(), listing.runs.end());
          done(error);
        });
      });
      EXPECT_EQ(error, IoError::kNone);
    }
    return runs;
  }

  std::vector<BlockRun> list(Replica& replica, Sequence min_version = Sequence(1)) {
    return run_listings(replica, [&](const BlockSet& blocks, auto done) {
      replica.list_blocks(blocks, min_version, done);
    });
  }

  std::vector<BlockRun> list_versions(Replica& replica, Sequence min_version = Sequence(1)) {
    return run_listings(replica, [&](const BlockSet& blocks, auto done) {
      replica.list_versions(blocks, min_version, done);
    });
  }

  std::vector<BlockRun> list_snapshot(Replica& replica, Sequence snapshot,
                                      Sequence min_version = Sequence(1)) {
    return run_listings(replica, [&](const BlockSet& blocks, auto done) {
      replica.list_snapshot_blocks(snapshot, blocks, min_version, done);
    });
  }

  sim::Scheduler scheduler;
  sim::Process process;
  sim::SimulatedDisk disk;
  EventLoop* loop = &process;  // A test may wrap these two.
  Disk* data_file = &disk;
  SimulatedMapState map_state;
  StoreOptions options{.host_name = "host1", .segment_bytes = kMinSegmentBytes};
  std::unique_ptr<Store> store;
};

}  // namespace remora::store
