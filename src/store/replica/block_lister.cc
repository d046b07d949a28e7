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

BlockListing make_listing(FoundVersions found) {
  // A listing joins blocks wherever they are stored.
  for (VersionRun& run : found.runs)
    run.entry = {run.entry.version, Address(run.entry.has_data() ? 1 : 0)};
  BlockListing listing{.end_block = found.end_block};
  for (const auto& [begin, end, entry] : coalesce_runs(std::move(found.runs))) {
    listing.runs.push_back({begin, end - begin, entry.version, !entry.has_data()});
  }
  return listing;
}

void check_arguments(const ReplicaState& state, const BlockSet& blocks, Sequence min_version) {
  REMORA_CHECK(!blocks.empty());
  REMORA_CHECK_LE(blocks.get_end(), get_first_block(ChunkIndex(state.get_info().chunk_count)));
  REMORA_CHECK(min_version != Sequence());
}

}  // namespace

void BlockLister::list_blocks(ReplicaState& state, const BlockSet& blocks, Sequence min_version,
                              ListCallback done) {
  check_arguments(state, blocks, min_version);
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

void BlockLister::list_snapshot_blocks(ReplicaState& state, Sequence snapshot,
                                       const BlockSet& blocks, Sequence min_version,
                                       ListCallback done) {
  check_arguments(state, blocks, min_version);
  list_history(state, {blocks, min_version, snapshot}, std::move(done));
}

void BlockLister::list_versions(ReplicaState& state, const BlockSet& blocks, Sequence min_version,
                                ListCallback done) {
  check_arguments(state, blocks, min_version);
  VersionFilter filter{.blocks = blocks, .min_version = min_version};
  const auto needs_history = [min_version](const ReplicaState& replica) {
    return replica.get_snapshots().get_last_snapshot() >= min_version;
  };
  if (needs_history(state)) return list_history(state, std::move(filter), std::move(done));
  list_blocks(state, blocks, min_version,
              [this, needs_history, key = state.get_key(),
               drop_count = state.get_map().get_drop_count(), filter = std::move(filter),
               done = std::move(done)](IoError error, BlockListing listing) mutable {
                ReplicaState* const replica = replicas_.find_replica(key);
                // A snapshot and an overwrite may have committed during the load.
                if (error != IoError::kNone || !needs_history(*replica))
                  return done(error, std::move(listing));
                if (replica->get_map().get_drop_count() != drop_count)
                  return done(IoError::kOutdated, {});
                list_history(*replica, std::move(filter), std::move(done));
              });
}

void BlockLister::list_history(ReplicaState& state, VersionFilter filter, ListCallback done) {
  filter.accepts_prefix = true;
  const std::optional<Sequence> snapshot = filter.snapshot;
  versions_.load_versions(
      state.get_key(), std::move(filter),
      [snapshot, drop_count = state.get_map().get_drop_count(), done = std::move(done)](
          IoError error, ReplicaState* loaded, const FoundVersions& found) mutable {
        if (error != IoError::kNone) return done(error, {});
        if (loaded->get_map().get_drop_count() != drop_count ||
            (snapshot && !loaded->get_snapshots().contains(*snapshot))) {
          return done(IoError::kOutdated, {});
        }
        done(IoError::kNone, make_listing(found));
      });
}

}  // namespace remora::store
