#include "store/block_lister.h"

#include "base/check.h"

namespace remora::store {
namespace {

// A listing examines chunk summaries, and the entries of chunks, until their cost reaches the
// limit.
constexpr uint64_t kMaxCost = 4 * kBlocksPerChunk;

struct ListingPlan {
  struct Chunk {
    ChunkIndex index;
    Sequence zero_version;  // Set if the chunk is one zero extent, whose entries need no lookup.
  };

  BlockIndex first_block;
  BlockIndex end_block;
  Sequence min_version;
  std::vector<Chunk> chunks;
  std::vector<BlockIndex> page_blocks;  // One block of each page that is needed.
};

void add_chunk(ListingPlan& plan, ChunkIndex chunk, const ChunkSummary& summary) {
  const bool is_zero = summary.max_version == summary.zero_version;
  plan.chunks.push_back({chunk, is_zero ? summary.zero_version : Sequence()});
  for (uint64_t page = 0; !is_zero && page < kPagesPerChunk; ++page) {
    plan.page_blocks.push_back(get_first_block(chunk) + (page * kBlocksPerPage));
  }
}

// Selects the chunks to list, and shortens the range to them if they are too many.
void select_chunks(const BlockMap& map, ListingPlan& plan) {
  const ChunkIndex end_chunk = get_chunk(plan.end_block - 1) + 1;
  uint64_t summary_count = 0;
  for (ChunkIndex chunk = map.find_written_chunk(get_chunk(plan.first_block)); chunk < end_chunk;
       chunk = map.find_written_chunk(chunk + 1)) {
    if (++summary_count + (plan.page_blocks.size() * kBlocksPerPage) > kMaxCost) {
      plan.end_block = get_first_block(chunk);
      return;
    }
    const ChunkSummary& summary = map.get_summary(chunk);
    if (summary.max_version >= plan.min_version) add_chunk(plan, chunk, summary);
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
  BlockMap::ChunkEntries entries;
  for (const auto& [chunk, zero_version] : plan.chunks) {
    const BlockIndex begin = std::max(get_first_block(chunk), plan.first_block);
    const BlockIndex end = std::min(get_first_block(chunk + 1), plan.end_block);
    if (zero_version != Sequence()) {
      add_run(listing.runs, {begin, end - begin, zero_version, true});
      continue;
    }
    map.get_chunk_entries(chunk, entries);
    for (BlockIndex block = begin; block < end; ++block) {
      const BlockEntry& entry = entries.at(block - get_first_block(chunk));
      if (entry.version >= plan.min_version) {
        add_run(listing.runs, {block, 1, entry.version, !entry.has_data()});
      }
    }
  }
  return listing;
}

}  // namespace

void BlockLister::list_blocks(ReplicaState& state, BlockIndex first_block, BlockIndex end_block,
                              Sequence min_version, ListCallback done) {
  REMORA_CHECK_LT(first_block, end_block);
  REMORA_CHECK_LE(end_block, get_first_block(ChunkIndex(state.get_info().chunk_count)));
  REMORA_CHECK(min_version != Sequence());
  auto plan = std::make_unique<ListingPlan>(
      ListingPlan{.first_block = first_block, .end_block = end_block, .min_version = min_version});
  select_chunks(state.get_map(), *plan);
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
