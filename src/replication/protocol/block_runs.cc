#include "replication/protocol/block_runs.h"

namespace remora {

void append_run(google::protobuf::RepeatedPtrField<proto::BlockRun>& runs, const BlockRun& run) {
  proto::BlockRun* last = runs.empty() ? nullptr : &*runs.rbegin();
  if (last == nullptr || last->first_block() + last->block_count() != run.first_block.value() ||
      last->version() != run.version.value()) {
    last = runs.Add();
    last->set_first_block(run.first_block.value());
    last->set_version(run.version.value());
    last->set_is_zero(run.is_zero);
  }
  last->set_block_count(last->block_count() + run.block_count);
}

absl::StatusOr<BlockRun> decode_run(const proto::BlockRun& message, BlockIndex first_block,
                                    BlockIndex end_block) {
  const BlockRun run{BlockIndex(message.first_block()), message.block_count(),
                     Sequence(message.version()), message.is_zero()};
  if (run.first_block < first_block || run.first_block >= end_block || run.block_count == 0 ||
      run.block_count > end_block - run.first_block || run.version == Sequence() ||
      run.version > kMaxSequence) {
    return absl::InvalidArgumentError(
        fmt::format("the run at first_block={} is malformed", run.first_block));
  }
  return run;
}

proto::ReadSnapshotResponse encode_listing(const BlockListing& listing) {
  proto::ReadSnapshotResponse response;
  response.set_end_block(listing.end_block.value());
  for (const BlockRun& run : listing.runs) append_run(*response.mutable_runs(), run);
  return response;
}

std::vector<BlockExtent> make_extents(BlockIndex first_block, const BlockListing& listing,
                                      bool marks_unwritten) {
  const uint64_t unwritten_state = marks_unwritten ? BlockExtent::kUnwritten : 1;
  std::vector<BlockExtent> extents;
  const auto extend_to = [&](BlockIndex end_block, uint64_t state) {
    if (end_block == first_block) return;
    if (extents.empty() || extents.back().is_hole != state) extents.push_back({0, state});
    extents.back().block_count += end_block - std::exchange(first_block, end_block);
  };
  for (const BlockRun& run : listing.runs) {
    extend_to(run.first_block, unwritten_state);
    extend_to(run.first_block + run.block_count, uint64_t{run.is_zero});
  }
  extend_to(listing.end_block, unwritten_state);
  return extents;
}

proto::SnapshotSet encode_snapshot_set(const SnapshotSet& snapshots) {
  proto::SnapshotSet message;
  for (const Sequence sequence : snapshots.get_sequences()) message.add_sequences(sequence.value());
  message.set_decided_through(snapshots.get_decided_through().value());
  return message;
}

SnapshotSet decode_snapshot_set(const proto::SnapshotSet& message) {
  return {std::vector<Sequence>(message.sequences().begin(), message.sequences().end()),
          Sequence(message.decided_through())};
}

}  // namespace remora
