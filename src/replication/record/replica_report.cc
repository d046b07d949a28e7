#include "replication/record/replica_report.h"

#include "base/status_macros.h"
#include "proto/conversions.h"

namespace remora {

absl::StatusOr<ReplicaReport> ReplicaReport::decode(const proto::ReplicaReport& message) {
  ReplicaReport report{.covered_through = Sequence(message.covered_through()),
                       .highest_sequence = Sequence(message.highest_sequence()),
                       .commit_point = Sequence(message.commit_point()),
                       .release = decode_release(message.release()),
                       .is_damaged = message.is_damaged(),
                       .is_unconfirmed = message.is_unconfirmed(),
                       .is_intact = message.is_intact(),
                       .is_nearly_full = message.is_nearly_full(),
                       .needs_hot_chunks = message.needs_hot_chunks(),
                       .boot_count = message.boot_count(),
                       .direct_successor = message.direct_successor()};
  report.snapshots_version = message.snapshots_version();
  report.last_snapshot = Sequence(message.last_snapshot());
  if (message.has_append_window_bytes()) report.append_window_bytes = message.append_window_bytes();
  for (const proto::EpochTail& tail : message.tails()) {
    REMORA_ASSIGN_OR_RETURN(auto sequences, decode_intervals<Sequence>(tail.sequences()));
    report.tails.push_back({Epoch(tail.epoch()), std::move(sequences)});
  }
  return report;
}

proto::ReplicaReport ReplicaReport::encode() const {
  proto::ReplicaReport message;
  message.set_covered_through(covered_through.value());
  message.set_highest_sequence(highest_sequence.value());
  message.set_commit_point(commit_point.value());
  for (const EpochTail& tail : tails) {
    proto::EpochTail& encoded = *message.add_tails();
    encoded.set_epoch(tail.epoch.value());
    *encoded.mutable_sequences() = encode_intervals(tail.sequences);
  }
  *message.mutable_release() = encode_release(release);
  message.set_is_damaged(is_damaged);
  message.set_is_unconfirmed(is_unconfirmed);
  message.set_is_intact(is_intact);
  message.set_is_nearly_full(is_nearly_full);
  message.set_needs_hot_chunks(needs_hot_chunks);
  message.set_snapshots_version(snapshots_version);
  message.set_last_snapshot(last_snapshot.value());
  message.set_boot_count(boot_count);
  message.set_append_window_bytes(append_window_bytes);
  if (direct_successor.reserved_epoch() != 0)
    *message.mutable_direct_successor() = direct_successor;
  return message;
}

proto::Release encode_release(const Release& release) {
  proto::Release message;
  message.set_epoch(release.epoch.value());
  message.set_sequence(release.sequence.value());
  message.set_successor_id(release.successor_id.value());
  return message;
}

Release decode_release(const proto::Release& message) {
  return {Epoch(message.epoch()), Sequence(message.sequence()),
          AttachmentId(message.successor_id())};
}

ChunkSet get_chunks(const BlockSet& blocks) {
  ChunkSet chunks;
  for (const auto& [begin, end] : blocks.intervals()) {
    chunks.add(get_chunk(begin), get_chunk(end - 1) + 1);
  }
  return chunks;
}

BlockSet get_blocks(const ChunkSet& chunks) {
  BlockSet blocks;
  for (const auto& [begin, end] : chunks.intervals()) {
    blocks.add(get_first_block(begin), get_first_block(end));
  }
  return blocks;
}

}  // namespace remora
