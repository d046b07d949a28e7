#include "store/replica/snapshot_state.h"

#include <algorithm>

namespace remora::store {

std::vector<SnapshotSetEntry> SnapshotState::split_set(const SnapshotSet& snapshots) {
  constexpr uint32_t kPartSize = SnapshotSetEntry::kPartSize;
  const auto count = static_cast<uint32_t>(snapshots.get_sequences().size());
  std::vector<SnapshotSetEntry> entries;
  for (uint32_t index = 0; index < count || entries.empty(); index += kPartSize) {
    entries.push_back({snapshots.get_decided_through(), count, index});
    std::ranges::copy(snapshots.get_sequences().subspan(index, std::min(kPartSize, count - index)),
                      entries.back().part.begin());
  }
  return entries;
}

bool SnapshotState::apply_entry(const SnapshotSetEntry& entry) {
  parts_.resize(entry.first_index);  // A crash may have left parts of an earlier set.
  parts_.insert(parts_.end(), entry.part.begin(), entry.part.end());
  if (parts_.size() < entry.snapshot_count) return false;
  parts_.resize(entry.snapshot_count);
  return merge_set({std::exchange(parts_, {}), entry.decided_through});
}

bool SnapshotState::merge_set(const SnapshotSet& other) {
  const bool has_deletion = std::ranges::any_of(
      get_set().get_sequences(), [&](Sequence snapshot) { return other.is_deleted(snapshot); });
  history_.snapshots.merge_set(other);
  is_sweep_requested_ |= has_deletion;
  return has_deletion;
}

ReplicaHistory SnapshotState::freeze_history() {
  if (history_.sweep_chunk == kNoChunk && std::exchange(is_sweep_requested_, false)) {
    history_.sweep_chunk = ChunkIndex();
  }
  // A deletion joins two intervals. Without a later snapshot, the sweep empties the interval.
  for (const auto& [end, block_count] : std::exchange(history_.interval_block_counts, {})) {
    const Sequence snapshot = get_set().get_interval_end(end);
    if (block_count != 0)
      history_.interval_block_counts[snapshot == kEndOfStream ? end : snapshot] += block_count;
  }
  return history_;
}

std::map<Sequence, uint64_t> SnapshotState::estimate_snapshot_bytes() const {
  std::map<Sequence, uint64_t> sizes_bytes;
  for (const auto& [end, block_count] : history_.interval_block_counts) {
    const Sequence snapshot = get_set().get_interval_end(end);
    if (snapshot != kEndOfStream && block_count != 0)
      sizes_bytes[snapshot] += block_count * kBlockBytes;
  }
  return sizes_bytes;
}

void SnapshotState::apply_merged_history(const ReplicaHistory& merged) {
  history_.sweep_chunk = merged.sweep_chunk;
  history_.retained_block_count = merged.retained_block_count;
  history_.interval_block_counts = merged.interval_block_counts;
}

void SnapshotState::encode_frozen_state(proto::ReplicaCheckpoint& message) const {
  message.set_is_history_sweep_requested(is_sweep_requested_);
}

void SnapshotState::encode_merged_history(const ReplicaHistory& merged,
                                          proto::ReplicaCheckpoint& message) {
  for (const Sequence snapshot : merged.snapshots.get_sequences())
    message.add_snapshots(snapshot.value());
  message.set_snapshots_decided_through(merged.snapshots.get_decided_through().value());
  message.set_retained_blocks(merged.retained_block_count);
  for (const auto& [end, block_count] : merged.interval_block_counts) {
    proto::ReplicaCheckpoint::Interval& interval = *message.add_intervals();
    interval.set_end(end.value());
    interval.set_retained_blocks(block_count);
  }
  if (merged.sweep_chunk != kNoChunk) message.set_history_sweep_chunk(merged.sweep_chunk.value());
}

void SnapshotState::decode_state(const proto::ReplicaCheckpoint& message) {
  history_.snapshots = {
      std::vector<Sequence>(message.snapshots().begin(), message.snapshots().end()),
      Sequence(message.snapshots_decided_through())};
  if (message.has_history_sweep_chunk())
    history_.sweep_chunk = ChunkIndex(message.history_sweep_chunk());
  history_.retained_block_count = message.retained_blocks();
  for (const proto::ReplicaCheckpoint::Interval& interval : message.intervals())
    history_.interval_block_counts[Sequence(interval.end())] = interval.retained_blocks();
  is_sweep_requested_ = message.is_history_sweep_requested();
}

}  // namespace remora::store
