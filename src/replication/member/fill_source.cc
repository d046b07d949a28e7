#include "replication/member/fill_source.h"

#include <algorithm>

#include "proto/conversions.h"
#include "replication/protocol/block_runs.h"
#include "replication/protocol/wire.h"
#include "replication/record/replica_report.h"

namespace remora {

// Either whole chunks or a part of one chunk.
struct FillSource::Slice {
  // Bounds the target's work, as `max_data_count` does for data.
  static constexpr size_t kMaxZeroRunCount = 64;

  rpc::Responder responder;
  Instant arrival_time;
  SequenceSet known_versions;
  BlockSet damaged_blocks;
  size_t max_data_count = kMaxTransferBlocks;
  bool omits_data = false;
  bool accepts_damage = false;
  bool is_guest_read = false;
  CopyThrottle::Priority priority{};
  SequenceSet noted_coverage;
  BlockIndex first_block;
  BlockIndex requested_end_block;
  BlockIndex end_block;
  std::optional<Sequence> snapshot;
  bool includes_history = false;
  Sequence first_version;
  Sequence next_version;
  std::vector<BlockRun> runs;
  std::vector<BlockVersion> data_versions;
  std::optional<BlockVersion> unreadable_version;

  bool is_damaged_at_target(const BlockRun& run) const {
    BlockSet blocks(run.first_block, run.first_block + run.block_count);
    blocks.intersect(damaged_blocks);
    return !blocks.empty();
  }

  void end_before(BlockIndex block) {
    const BlockIndex chunk_start = get_first_block(get_chunk(block));
    end_block = chunk_start > first_block ? chunk_start : block;
    std::erase_if(data_versions, [&](const BlockVersion& data) { return data.block >= end_block; });
    std::erase_if(runs, [&](const BlockRun& run) { return run.first_block >= end_block; });
    for (BlockRun& run : runs)
      run.block_count = std::min(run.block_count, end_block - run.first_block);
  }

  // Keeps at most `count` of the sorted `data_versions`. Divides the versions of a block only if it
  // is the first one.
  void limit_data(size_t count) {
    if (data_versions[count].block > first_block) return end_before(data_versions[count].block);
    data_versions.resize(count);
    // Not the next listed version: another source may have a lower one in the same interval.
    next_version = data_versions.back().version + 1;
    end_before(first_block + 1);
  }

  // After a failed read, ends the slice before the first damaged block, or leaves it one version
  // with data. That is reported only once a read of it alone has failed.
  void isolate_damage(const BlockSet& marked_blocks) {
    if (data_versions.size() == 1) {
      unreadable_version = std::exchange(data_versions, {}).front();
      return;
    }
    const auto marked = std::ranges::find_if(data_versions, [&](const BlockVersion& data) {
      return marked_blocks.contains(data.block);
    });
    limit_data(marked == data_versions.end() ? 1
                                             : std::max<size_t>(marked - data_versions.begin(), 1));
  }

  void select_data(const BlockRun& run, bool is_known) {
    const BlockIndex run_end = run.first_block + run.block_count;
    for (BlockIndex block = run.first_block; block < std::min(run_end, end_block); ++block) {
      if (is_known && !damaged_blocks.contains(block)) continue;
      if (block == first_block && run.version < first_version) continue;
      const BlockVersion data{block, run.version};
      data_versions.insert(std::ranges::upper_bound(data_versions, data), data);
      if (data_versions.size() > max_data_count) limit_data(max_data_count);
    }
  }

  void select_runs(const BlockListing& listing) {
    end_block = listing.end_block;
    // A listing of history may end inside a later chunk.
    if (end_block < requested_end_block) end_before(end_block);
    for (BlockRun run : listing.runs) {
      if (run.first_block >= end_block) return;
      const bool is_known = known_versions.contains(run.version);
      if (is_known && !is_damaged_at_target(run)) continue;
      if (!run.is_zero) {
        select_data(run, is_known);
      } else if (runs.size() >= kMaxZeroRunCount && run.first_block > first_block) {
        return end_before(run.first_block);
      } else {
        run.block_count = std::min(run.block_count, end_block - run.first_block);
        runs.push_back(run);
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
  auto slice = std::make_unique<Slice>(Slice{
      .responder = std::move(responder),
      .arrival_time = throttle_.get_time(),
      .known_versions = *std::move(known_versions),
      .damaged_blocks = *std::move(damaged_blocks),
      .max_data_count =
          std::clamp<uint64_t>(request.max_data_block_count(), kMaxTransferBlocks, kMaxSliceBlocks),
      .omits_data = request.omit_data(),
      .accepts_damage = request.accepts_damage(),
      .is_guest_read = request.is_guest_read(),
      .priority = {.purpose = request.purpose(),
                   .is_chunk_started = first_block.value() % kBlocksPerChunk != 0,
                   .is_critical = request.is_critical()},
      .noted_coverage = std::move(noted.sequences),
      .first_block = first_block,
      .requested_end_block = end_block,
      .includes_history = request.includes_history(),
      .first_version = Sequence(request.first_version())});
  if (request.has_snapshot()) slice->snapshot = Sequence(request.snapshot());
  BlockSet blocks(first_block, std::min(end_block, get_first_block(noted.end_chunk)));
  blocks.remove(*skipped_blocks);
  auto select = lifetime_.guard(
      [this, slice = std::move(slice)](IoError error, const BlockListing& listing) mutable {
        if (error != IoError::kNone) return slice->responder.fail(convert_to_status(error));
        select_blocks(std::move(slice), listing);
      });
  if (request.includes_history())
    return replica_.list_versions(blocks, min_version, std::move(select));
  if (!request.has_snapshot()) return replica_.list_blocks(blocks, min_version, std::move(select));
  if (request.snapshot() == 0)
    return select(IoError::kNone, BlockListing{.end_block = blocks.get_end()});
  replica_.list_snapshot_blocks(Sequence(request.snapshot()), blocks, min_version,
                                std::move(select));
}

void FillSource::select_blocks(std::unique_ptr<Slice> slice, const BlockListing& listing) {
  slice->select_runs(listing);
  if (slice->data_versions.empty() || slice->is_guest_read) return read_blocks(std::move(slice));
  const uint64_t size_bytes = slice->data_versions.size() * kBlockBytes;
  const CopyThrottle::Priority priority = slice->priority;
  throttle_.acquire(size_bytes, priority,
                    lifetime_.guard([this, slice = std::move(slice)]() mutable {
                      read_blocks(std::move(slice));
                    }));
}

void FillSource::read_blocks(std::unique_ptr<Slice> slice) {
  const Slice& selection = *slice;
  if (selection.data_versions.empty()) return send_slice(*slice, {});
  auto done = lifetime_.guard(
      [this, slice = std::move(slice)](IoError error, const BlockData& blocks) mutable {
        if (error == IoError::kDamaged && slice->accepts_damage) {
          slice->isolate_damage(replica_.get_damaged_blocks());
          return read_blocks(std::move(slice));
        }
        if (error != IoError::kNone) return slice->responder.fail(convert_to_status(error));
        send_slice(*slice, blocks);
      });
  using Completion = Callback<void(IoError, const BlockData&)>;
  Completion tracked = selection.is_guest_read
                           ? Completion(std::move(done))
                           : Completion(throttle_.track_store_request(std::move(done)));
  const auto priority = selection.is_guest_read ? ReadPriority::kGuest : ReadPriority::kBackground;
  if (selection.includes_history)
    return replica_.read_versions(selection.data_versions, priority, std::move(tracked));
  std::vector<BlockIndex> blocks(selection.data_versions.size());
  std::ranges::transform(selection.data_versions, blocks.begin(), &BlockVersion::block);
  if (!selection.snapshot)
    return replica_.read_blocks(blocks, Sequence(), priority, std::move(tracked));
  replica_.read_snapshot_blocks(*selection.snapshot, blocks, Sequence(), priority,
                                std::move(tracked));
}

void FillSource::send_slice(Slice& slice, const BlockData& blocks) {
  google::protobuf::Arena arena;
  auto& response = *google::protobuf::Arena::CreateMessage<proto::FillResponse>(&arena);
  // A block may have been overwritten or zeroed since it was listed, so the read's version counts.
  // The data is copied only to omit a block that was zeroed.
  const size_t data_bytes = slice.omits_data ? 0 : blocks.stored_mask.count() * kBlockBytes;
  const bool needs_copy = data_bytes != 0 && data_bytes != blocks.data.size();
  const Buffer data = needs_copy ? Buffer(data_bytes) : Buffer();
  for (size_t index = 0; index < slice.data_versions.size(); ++index) {
    const bool is_stored = blocks.stored_mask[index];
    if (blocks.versions[index] == Sequence()) continue;  // Dropped by an earlier trim.
    slice.runs.push_back({slice.data_versions[index].block, 1, blocks.versions[index], !is_stored});
    if (!is_stored) continue;
    if (needs_copy) {
      copy_bytes(blocks.data.subspan(index * kBlockBytes, kBlockBytes),
                 data.data() + response.checksums_size() * kBlockBytes);
    }
    response.add_checksums(blocks.checksums[index]);
  }
  const auto get_key = [](const BlockRun& run) {
    return BlockVersion{run.first_block, run.version};
  };
  if (!std::ranges::is_sorted(slice.runs, {}, get_key)) std::ranges::sort(slice.runs, {}, get_key);
  for (const BlockRun& run : slice.runs) append_run(*response.mutable_runs(), run);
  if (slice.unreadable_version) {
    proto::BlockRun& damaged = *response.mutable_damaged_block();
    damaged.set_first_block(slice.unreadable_version->block.value());
    damaged.set_block_count(1);
    damaged.set_version(slice.unreadable_version->version.value());
  }
  if (slice.includes_history && replica_.get_snapshots() != SnapshotSet())
    *response.mutable_snapshots() = encode_snapshot_set(replica_.get_snapshots());
  response.set_next_version(slice.next_version.value());
  response.set_source_duration_us((throttle_.get_time() - slice.arrival_time) / 1us);
  response.set_end_block(slice.end_block.value());
  response.set_chunk_count(replica_.get_info().chunk_count);
  *response.mutable_coverage() = encode_intervals(slice.noted_coverage);
  *response.mutable_release() = encode_release(replica_.get_release());
  const std::span buffers = needs_copy ? std::span(&data, 1) : blocks.buffers;
  slice.responder.reply({.body = view_text(response.SerializeAsString()),
                         .data_buffers = buffers.first(data_bytes == 0 ? 0 : buffers.size())});
}

}  // namespace remora
