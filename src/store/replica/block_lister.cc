#include "store/replica/block_lister.h"

#include <bit>

#include "base/check.h"

namespace remora::store {
namespace {

// A listing examines chunk summaries, which cost one each, and pages, until it reaches the limit.
// That admits three full chunks, or one page in each of kMaxTransferBlocks chunks.
constexpr uint64_t kPageCost = 15;
constexpr uint64_t kMaxCost = kMaxTransferBlocks * (1 + kPageCost);

struct ListingPlan {
  // Blocks of one page, or of a chunk that is one zero extent, whose entries need no lookup.
  struct Range {
    BlockIndex begin;
    BlockIndex end;
    Sequence zero_version;
  };

  BlockIndex end_block;
  Sequence min_version;
  uint64_t cost = 0;
  std::vector<Range> ranges;
  std::vector<BlockIndex> page_blocks;  // One block of each page that is needed.
};

void add_chunk(const BlockMap& map, ChunkIndex chunk, BlockSet::Interval blocks,
               ListingPlan& plan) {
  ++plan.cost;
  const ChunkSummary& summary = map.get_summary(chunk);
  if (summary.max_version < plan.min_version) return;
  const auto add_range = [&](BlockIndex first_block, uint64_t block_count, Sequence zero_version) {
    const BlockIndex begin = std::max(first_block, blocks.begin);
    const BlockIndex end = std::min(first_block + block_count, blocks.end);
    if (begin < end) plan.ranges.push_back({begin, end, zero_version});
    return begin < end;
  };
  if (summary.max_version == summary.zero_version) {
    add_range(get_first_block(chunk), kBlocksPerChunk, summary.zero_version);
    return;
  }
  for (uint32_t mask = map.get_page_mask(chunk, plan.min_version); mask != 0; mask &= mask - 1) {
    const BlockIndex block = get_first_block(chunk) + (std::countr_zero(mask) * kBlocksPerPage);
    if (!add_range(block, kBlocksPerPage, Sequence())) continue;
    plan.page_blocks.push_back(block);
    plan.cost += kPageCost;
  }
}

// Selects the ranges to list, and shortens the listing to them if they are too many.
void select_ranges(const BlockMap& map, const BlockSet& blocks, ListingPlan& plan) {
  for (const BlockSet::Interval& interval : blocks.intervals()) {
    for (ChunkIndex chunk = map.find_written_chunk(get_chunk(interval.begin));
         chunk <= get_chunk(interval.end - 1); chunk = map.find_written_chunk(chunk + 1)) {
      if (plan.cost >= kMaxCost) {
        plan.end_block = std::max(get_first_block(chunk), interval.begin);
        return;
      }
      add_chunk(map, chunk, interval, plan);
    }
  }
}

void add_run(std::vector<BlockRun>& runs, const BlockRun& run) {
  if (!runs.empty() && runs.back().version == run.version && runs.back().is_zero == run.is_zero &&
      runs.back().first_block + runs.back().block_count == run.first_block) {
    runs.back().block_count += run.block_count;
  } else {
    runs.push_back(run);
  }
}

BlockListing make_listing(const BlockMap& map, const ListingPlan& plan) {
  BlockListing listing{.end_block = plan.end_block};
  for (const auto& [begin, end, zero_version] : plan.ranges) {
    if (zero_version != Sequence()) {
      add_run(listing.runs, {begin, end - begin, zero_version, true});
      continue;
    }
    const Page entries = map.get_page_entries(get_page(begin));
    for (BlockIndex block = begin; block < end; ++block) {
      const BlockEntry& entry = entries.at(block.value() % kBlocksPerPage);
      if (entry.version >= plan.min_version) {
        add_run(listing.runs, {block, 1, entry.version, !entry.has_data()});
      }
    }
  }
  return listing;
}

}  // namespace

void BlockLister::list_blocks(ReplicaState& state, const BlockSet& blocks, Sequence min_version,
                              ListCallback done) {
  REMORA_CHECK(!blocks.empty());
  REMORA_CHECK_LE(blocks.get_end(), get_first_block(ChunkIndex(state.get_info().chunk_count)));
  REMORA_CHECK(min_version != Sequence());
  auto plan = std::make_unique<ListingPlan>(
      ListingPlan{.end_block = blocks.get_end(), .min_version = min_version});
  select_ranges(state.get_map(), blocks, *plan);
  const std::span<const BlockIndex> page_blocks = plan->page_blocks;
  replicas_.load_blocks(
      state.get_key(), page_blocks,
      [this, key = state.get_key(), drop_count = state.get_map().get_drop_count(),
       plan = std::move(plan), done = std::move(done)](IoError error, ReplicaState* state) mutable {
        if (state != nullptr && state->get_map().get_drop_count() != drop_count) {
          error = IoError::kOutdated;
        }
        BlockListing listing;
        if (error == IoError::kNone) listing = make_listing(state->get_map(), *plan);
        device_.defer(
            [this, key, error, listing = std::move(listing), done = std::move(done)]() mutable {
              done(replicas_.check_replica(key, error), std::move(listing));
            });
      });
}

}  // namespace remora::store
