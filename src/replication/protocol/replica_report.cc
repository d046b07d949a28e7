#include "replication/protocol/replica_report.h"

#include "base/status_macros.h"
#include "proto/conversions.h"

namespace remora {

absl::StatusOr<ReplicaReport> ReplicaReport::decode(const proto::ReplicaReport& message,
                                                    uint64_t chunk_count) {
  REMORA_ASSIGN_OR_RETURN(auto coverage, Coverage::decode(message.coverage(), chunk_count));
  REMORA_ASSIGN_OR_RETURN(auto damaged_chunks,
                          decode_intervals<ChunkIndex>(message.damaged_chunks()));
  ReplicaReport report{.coverage = std::move(coverage),
                       .commit_point = Sequence(message.commit_point()),
                       .release = decode_release(message.release()),
                       .damaged_chunks = std::move(damaged_chunks),
                       .is_unconfirmed = message.is_unconfirmed(),
                       .is_nearly_full = message.is_nearly_full(),
                       .boot_count = message.boot_count()};
  for (const proto::EpochTail& tail : message.tails()) {
    REMORA_ASSIGN_OR_RETURN(auto sequences, decode_intervals<Sequence>(tail.sequences()));
    report.tails.push_back({Epoch(tail.epoch()), std::move(sequences)});
  }
  return report;
}

proto::ReplicaReport ReplicaReport::encode() const {
  proto::ReplicaReport message;
  *message.mutable_coverage() = coverage.encode();
  message.set_commit_point(commit_point.value());
  for (const EpochTail& tail : tails) {
    proto::EpochTail& encoded = *message.add_tails();
    encoded.set_epoch(tail.epoch.value());
    *encoded.mutable_sequences() = encode_intervals(tail.sequences);
  }
  *message.mutable_release() = encode_release(release);
  *message.mutable_damaged_chunks() = encode_intervals(damaged_chunks);
  message.set_is_unconfirmed(is_unconfirmed);
  message.set_is_nearly_full(is_nearly_full);
  message.set_boot_count(boot_count);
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

}  // namespace remora
