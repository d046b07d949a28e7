#include "replication/member/fill_source.h"

#include <algorithm>
#include <bit>

#include "proto/conversions.h"
#include "replication/protocol/wire.h"
#include "replication/record/replica_report.h"

namespace remora {

// Either whole chunks or a part of one chunk.
struct FillSource::Slice {
  // Bounds the target's work, as kMaxTransferBlocks does for data.
  static constexpr size_t kMaxZeroRunCount = 64;

  rpc::Responder responder;
  SequenceSet known_versions;
  BlockSet damaged_blocks;
  bool omits_data = false;
  bool accepts_damage = false;
  CopyThrottle::Priority priority{};
  SequenceSet noted_coverage;
  BlockIndex first_block;
  BlockIndex end_block;
  std::vector<BlockRun> runs;
  std::vector<BlockIndex> data_blocks;
  Sequence first_data_version;
  std::optional<BlockIndex> unreadable_block;

  bool is_damaged_at_target(const BlockRun& run) const {
    BlockSet blocks(run.first_block, run.first_block + run.block_count);
    blocks.intersect(damaged_blocks);
    return !blocks.empty();
  }

  void end_before(BlockIndex block) {
    const BlockIndex chunk_start = get_first_block(get_chunk(block));
    end_block = chunk_start > first_block ? chunk_start : block;
    std::erase_if(data_blocks, [&](BlockIndex data_block) { return data_block >= end_block; });
    std::erase_if(runs, [&](const BlockRun& run) { return run.first_block >= end_block; });
    for (BlockRun& run : runs)
      run.block_count = std::min(run.block_count, end_block - run.first_block);
  }

  // After a failed read, ends the slice before the first damaged block, or makes that block the
  // only one with data. It is reported only once a read of it alone has failed.
  void isolate_damage(const BlockSet& marked_blocks) {
    if (data_blocks.size() == 1) {
      unreadable_block = std::exchange(data_blocks, {}).front();
      return;
    }
    const auto marked = std::ranges::find_if(
        data_blocks, [&](BlockIndex block) { return marked_blocks.contains(block); });
    end_before(marked == data_blocks.end() ? data_blocks[1] : std::max(*marked, data_blocks[1]));
  }

  void select_runs(const BlockListing& listing) {
    end_block = listing.end_block;
    for (const BlockRun& run : listing.runs) {
      const bool is_known = known_versions.contains(run.version);
      if (is_known && !is_damaged_at_target(run)) continue;
      if (run.is_zero) {
        if (runs.size() == kMaxZeroRunCount) return end_before(run.first_block);
        runs.push_back(run);
        continue;
      }
      for (BlockIndex block = run.first_block; block < run.first_block + run.block_count; ++block) {
        if (is_known && !damaged_blocks.contains(block)) continue;
        if (data_blocks.size() == kMaxTransferBlocks) return end_before(block);
        if (data_blocks.empty()) first_data_version = run.version;
        data_blocks.push_back(block);
      }
    }
  }
};

void FillSource::serve_slice(const proto::FillRequest& request, rpc::Responder responder) {
  replica_.grow(request.chunk_count());
  const BlockIndex first_block(request.first_block());
  const BlockIndex end_block(request.end_block());
  const BlockIndex volume_end = get_first_block(ChunkIndex(replica_.get_info().chunk_count));
  if (first_block >= end_block || end_block > volume_end) {
    return responder.fail(absl::InvalidArgumentError(
        fmt::format("first_block={} and end_block={} are not a range of the volume's {} blocks",
                    first_block, end_block, volume_end)));
  }
  auto known_versions = decode_intervals<Sequence>(request.known_versions());
  if (!known_versions.ok()) return responder.fail(known_versions.status());
  auto damaged_blocks = decode_intervals<BlockIndex>(request.damaged_blocks());
  if (!damaged_blocks.ok()) return responder.fail(damaged_blocks.status());
  const auto skipped_blocks = decode_intervals<BlockIndex>(request.skipped_blocks());
  if (!skipped_blocks.ok()) return responder.fail(skipped_blocks.status());
  if (skipped_blocks->contains(first_block)) {
    return responder.fail(absl::InvalidArgumentError(
        fmt::format("skipped_blocks includes first_block={}", first_block)));
  }

  // Coverage is noted first: blocks that are listed afterwards reflect at least that much.
  Coverage::Run noted = replica_.get_coverage().get_run(get_chunk(first_block));
  const Sequence min_version =
      damaged_blocks->empty() ? known_versions->find_first_missing(Sequence(1)) : Sequence(1);
  auto slice = std::make_unique<Slice>(
      Slice{.responder = std::move(responder),
            .known_versions = *std::move(known_versions),
            .damaged_blocks = *std::move(damaged_blocks),
            .omits_data = request.omit_data(),
            .accepts_damage = request.accepts_damage(),
            .priority = {request.purpose(), first_block.value() % kBlocksPerChunk != 0},
            .noted_coverage = std::move(noted.sequences),
            .first_block = first_block});
  BlockSet blocks(first_block, std::min(end_block, get_first_block(noted.end_chunk)));
  blocks.remove(*skipped_blocks);
  replica_.list_blocks(blocks, min_version,
                       lifetime_.guard([this, slice = std::move(slice)](
                                           IoError error, const BlockListing& listing) mutable {
                         if (error != IoError::kNone)
                           return slice->responder.fail(convert_to_status(error));
                         select_blocks(std::move(slice), listing);
                       }));
}

void FillSource::select_blocks(std::unique_ptr<Slice> slice, const BlockListing& listing) {
  slice->select_runs(listing);
  if (slice->data_blocks.empty()) return send_slice(*slice, {});
  const uint64_t size_bytes = slice->data_blocks.size() * kBlockBytes;
  const CopyThrottle::Priority priority = slice->priority;
  throttle_.acquire(size_bytes, priority,
                    lifetime_.guard([this, slice = std::move(slice)]() mutable {
                      read_blocks(std::move(slice));
                    }));
}

void FillSource::read_blocks(std::unique_ptr<Slice> slice) {
  const std::span<const BlockIndex> data_blocks = slice->data_blocks;
  if (data_blocks.empty()) return send_slice(*slice, {});
  auto done = lifetime_.guard(
      [this, slice = std::move(slice)](IoError error, const BlockData& blocks) mutable {
        if (error == IoError::kDamaged && slice->accepts_damage) {
          slice->isolate_damage(replica_.get_damaged_blocks());
          return read_blocks(std::move(slice));
        }
        if (error != IoError::kNone) return slice->responder.fail(convert_to_status(error));
        send_slice(*slice, blocks);
      });
  replica_.read_blocks(data_blocks, Sequence(), ReadPriority::kBackground,
                       throttle_.track_store_request(std::move(done)));
}

void FillSource::send_slice(Slice& slice, const BlockData& blocks) {
  proto::FillResponse response;
  // A block may have been overwritten or zeroed since it was listed, so the read's version counts.
  // The data is copied only to omit a block that was zeroed.
  const size_t data_bytes = slice.omits_data ? 0 : std::popcount(blocks.stored_mask) * kBlockBytes;
  const bool needs_copy = data_bytes != 0 && data_bytes != blocks.data.size();
  const Buffer data = needs_copy ? Buffer(data_bytes) : Buffer();
  for (size_t index = 0; index < slice.data_blocks.size(); ++index) {
    const bool is_stored = (blocks.stored_mask >> index & 1) != 0;
    if (blocks.versions[index] == Sequence()) continue;  // Dropped by an earlier trim.
    slice.runs.push_back({slice.data_blocks[index], 1, blocks.versions[index], !is_stored});
    if (!is_stored) continue;
    if (needs_copy) {
      copy_bytes(blocks.data.subspan(index * kBlockBytes, kBlockBytes),
                 data.data() + response.checksums_size() * kBlockBytes);
    }
    response.add_checksums(blocks.checksums[index]);
  }
  std::ranges::sort(slice.runs, {}, &BlockRun::first_block);
  proto::BlockRun* last = nullptr;
  for (const BlockRun& run : slice.runs) {
    if (last == nullptr || last->first_block() + last->block_count() != run.first_block.value() ||
        last->version() != run.version.value()) {
      last = response.add_runs();
      last->set_first_block(run.first_block.value());
      last->set_version(run.version.value());
      last->set_is_zero(run.is_zero);
    }
    last->set_block_count(last->block_count() + run.block_count);
  }
  if (slice.unreadable_block) {
    proto::BlockRun& damaged = *response.mutable_damaged_block();
    damaged.set_first_block(slice.unreadable_block->value());
    damaged.set_block_count(1);
    damaged.set_version(slice.first_data_version.value());
  }
  response.set_end_block(slice.end_block.value());
  response.set_chunk_count(replica_.get_info().chunk_count);
  *response.mutable_coverage() = encode_intervals(slice.noted_coverage);
  *response.mutable_release() = encode_release(replica_.get_release());
  slice.responder.reply(response, needs_copy ? data.bytes() : blocks.data.first(data_bytes));
}

}  // namespace remora
