#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "proto/replica.pb.h"
#include "store/store.h"

namespace remora {

// A replica's durable state, as its host reports it.
struct ReplicaReport {
  Coverage coverage;
  Sequence commit_point;
  std::vector<EpochTail> tails;
  Release release;
  ChunkSet damaged_chunks;
  bool is_unconfirmed = false;
  bool is_nearly_full = false;
  uint64_t boot_count = 0;

  static absl::StatusOr<ReplicaReport> decode(const proto::ReplicaReport& message,
                                              uint64_t chunk_count);
  proto::ReplicaReport encode() const;

  // Returns the sequence through which the replica is a whole, undamaged copy.
  Sequence get_complete_through() const {
    return damaged_chunks.empty() ? coverage.get_complete_through() : Sequence();
  }
  bool is_empty() const { return tails.empty() && coverage.get_highest_sequence() == Sequence(); }
};

proto::Release encode_release(const Release& release);
Release decode_release(const proto::Release& message);

// Returns the chunks that contain any of `blocks`.
ChunkSet get_chunks(const BlockSet& blocks);

}  // namespace remora
