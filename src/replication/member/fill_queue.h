#pragma once

#include <deque>
#include <span>

#include "base/chunk_bitmap.h"
#include "store/contract/store.h"

namespace remora {

// Chooses the chunks that a fill copies next: those that the guest had to read remotely, then those
// that the owner ranks as hot, then the others in a sweep by ascending index.
//
// A chunk is pending if it is damaged or lacks a required sequence, and is neither claimed nor
// postponed. That is read from the replica when needed, so no call visits all chunks or runs.
class FillQueue {
 public:
  struct Claim {
    ChunkSet chunks;         // They have equal coverage.
    bool is_urgent = false;  // The first was chosen because the guest reads it.
  };

  explicit FillQueue(const Replica& replica) : replica_(replica) {}

  // Requires [1, through], and starts another sweep if the last one has ended.
  void require_sequences(Sequence through);
  void prioritize_chunk(ChunkIndex chunk);
  // Replaces the owner's ranking, which starts with the hottest chunk.
  void set_hot_chunks(std::span<const uint64_t> chunks);

  // True if no chunk is damaged or lacks a required sequence.
  bool is_complete() const;
  bool may_have_pending_chunks() const;
  // Claims the most urgent pending chunk and some that follow it. The search is bounded, so the
  // claim may be empty although chunks are pending.
  Claim claim_chunks();
  // Makes the chunks from `end_chunk` on pending again, and later claims as small as the rest.
  void truncate_claim(Claim& claim, ChunkIndex end_chunk);
  // Lets later claims have twice the chunks of `claim`.
  void enlarge_claims(const Claim& claim);
  // Each of these two ends a claim.
  void finish_claim(const Claim& claim);
  void postpone_claim(const Claim& claim);
  void resume_postponed_chunks();

 private:
  // Chunks with equal coverage, of which all or none are pending.
  struct Run : Coverage::Run {
    bool is_pending = false;
  };

  // Bounds the work of updating bitmaps for one claim.
  static constexpr uint64_t kMaxClaimSize = 131072;

  uint64_t& get_claim_size(const Claim& claim) {
    return claim.is_urgent ? urgent_claim_size_ : sweep_claim_size_;
  }
  ChunkIndex get_end_chunk() const { return ChunkIndex(replica_.get_info().chunk_count); }
  Run get_run(ChunkIndex chunk) const;
  Claim claim_from(ChunkIndex chunk, bool is_urgent);

  const Replica& replica_;
  Sequence through_;
  std::deque<ChunkIndex> missed_chunks_;
  std::deque<ChunkIndex> hot_chunks_;
  ChunkIndex cursor_;
  ChunkBitmap claimed_;
  ChunkBitmap postponed_;
  // In chunks. Each follows the number that one slice holds, which differs where the guest reads.
  uint64_t urgent_claim_size_ = 1;
  uint64_t sweep_claim_size_ = kMaxClaimSize;
};

}  // namespace remora
