#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "proto/replica.pb.h"
#include "store/contract/store.h"

namespace remora {

// A replica's durable state, as its host reports it. Its size is independent of the volume's.
struct ReplicaReport {
  Sequence covered_through;   // Every chunk covers the sequences up to this one.
  Sequence highest_sequence;  // That any chunk covers.
  Sequence commit_point;
  std::vector<EpochTail> tails;
  Release release;
  bool is_damaged = false;
  bool is_unconfirmed = false;
  bool is_intact = false;
  bool is_nearly_full = false;
  bool needs_hot_chunks = false;
  uint64_t boot_count = 0;
  proto::Successor direct_successor{};        // Has no reserved epoch if there is none.
  uint64_t append_window_bytes = UINT64_MAX;  // See StoreUsage.
  Sequence last_snapshot{};
  uint64_t snapshots_version = 0;  // Of the stored record.

  static absl::StatusOr<ReplicaReport> decode(const proto::ReplicaReport& message);
  proto::ReplicaReport encode() const;

  // Returns the sequence through which the replica is a whole, undamaged copy.
  Sequence get_complete_through() const { return is_damaged ? Sequence() : covered_through; }
  bool is_empty() const { return tails.empty() && highest_sequence == Sequence(); }
};

proto::Release encode_release(const Release& release);
Release decode_release(const proto::Release& message);

// Returns the chunks that contain any of `blocks`.
ChunkSet get_chunks(const BlockSet& blocks);
BlockSet get_blocks(const ChunkSet& chunks);

}  // namespace remora
