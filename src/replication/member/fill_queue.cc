#include "replication/member/fill_queue.h"

#include <algorithm>

namespace remora {
namespace {

constexpr size_t kMaxMissedChunkCount = 1024;
constexpr size_t kMaxHotChunkCount = 4096;
// A claim examines this many runs to find its first chunk, and as many to find the others.
constexpr int kMaxRunCount = 128;

}  // namespace

void FillQueue::require_sequences(Sequence through) {
  through_ = through;
  if (!may_have_pending_chunks()) cursor_ = {};
  if (!is_complete()) return;
  sweep_claim_size_ = kMaxClaimSize;
  missed_chunks_.clear();
  hot_chunks_.clear();
  if (claimed_.empty()) claimed_ = {};  // Frees its memory.
}

void FillQueue::prioritize_chunk(ChunkIndex chunk) {
  if (missed_chunks_.size() == kMaxMissedChunkCount) missed_chunks_.pop_back();
  missed_chunks_.push_front(chunk);
}

void FillQueue::set_hot_chunks(std::span<const uint64_t> chunks) {
  hot_chunks_.clear();
  for (const uint64_t chunk : chunks.first(std::min(chunks.size(), kMaxHotChunkCount))) {
    if (ChunkIndex(chunk) < get_end_chunk()) hot_chunks_.emplace_back(chunk);
  }
}

bool FillQueue::is_complete() const {
  return replica_.get_coverage().get_complete_through() >= through_ &&
         replica_.get_damaged_blocks().empty();
}

bool FillQueue::may_have_pending_chunks() const {
  return claimed_.find_first_missing(cursor_) < get_end_chunk() && !is_complete();
}

FillQueue::Claim FillQueue::claim_chunks() {
  for (int run_count = 0; run_count < kMaxRunCount && cursor_ < get_end_chunk(); ++run_count) {
    std::deque<ChunkIndex>& urgent = missed_chunks_.empty() ? hot_chunks_ : missed_chunks_;
    const bool is_urgent = !urgent.empty();
    const ChunkIndex chunk = is_urgent ? urgent.front() : cursor_;
    if (is_urgent) urgent.pop_front();
    const Run run = get_run(chunk);
    if (run.is_pending) return claim_from(chunk, is_urgent);
    if (chunk == cursor_) cursor_ = run.end_chunk;
  }
  return {};
}

void FillQueue::truncate_claim(Claim& claim, ChunkIndex end_chunk) {
  if (end_chunk >= claim.chunks.get_end()) return;
  for (const auto& [begin, end] : claim.chunks.intervals()) {
    claimed_.remove(std::max(begin, end_chunk), end);
  }
  claim.chunks.remove(end_chunk, get_end_chunk());
  cursor_ = std::min(cursor_, end_chunk);
  get_claim_size(claim) = claim.chunks.count_values();
}

void FillQueue::enlarge_claims(const Claim& claim) {
  uint64_t& size = get_claim_size(claim);
  size = std::clamp(2 * claim.chunks.count_values(), size, kMaxClaimSize);
}

void FillQueue::finish_claim(const Claim& claim) {
  for (const auto& [begin, end] : claim.chunks.intervals()) claimed_.remove(begin, end);
}

void FillQueue::postpone_claim(const Claim& claim) {
  finish_claim(claim);
  for (const auto& [begin, end] : claim.chunks.intervals()) postponed_.add(begin, end);
  // With every source unreachable, skip ahead quickly instead of failing once per chunk.
  enlarge_claims(claim);
}

void FillQueue::resume_postponed_chunks() {
  // Starting small again keeps a chunk that always fails from postponing those behind it.
  if (!std::exchange(postponed_, {}).empty()) urgent_claim_size_ = sweep_claim_size_ = 1;
}

FillQueue::Run FillQueue::get_run(ChunkIndex chunk) const {
  Run run{replica_.get_coverage().get_run(chunk)};
  run.is_pending = !run.sequences.contains(Sequence(1), through_ + 1);
  if (!run.is_pending) {
    const auto damage = replica_.get_damaged_blocks().intervals();
    const auto next =
        std::ranges::upper_bound(damage, get_first_block(chunk), {}, &BlockSet::Interval::end);
    if (next == damage.end()) return run;
    run.is_pending = get_chunk(next->begin) <= chunk;
    run.end_chunk = std::clamp(get_chunk(next->begin), chunk + 1, run.end_chunk);
  }
  for (const ChunkBitmap* excluded : {&claimed_, &postponed_}) {
    if (excluded->contains(chunk)) return {{.end_chunk = excluded->find_first_missing(chunk)}};
    run.end_chunk = excluded->find_run_end(chunk, run.end_chunk);
  }
  return run;
}

FillQueue::Claim FillQueue::claim_from(ChunkIndex chunk, bool is_urgent) {
  const SequenceSet sequences = get_run(chunk).sequences;
  Claim claim{.is_urgent = is_urgent};
  uint64_t remaining_count = get_claim_size(claim);
  for (int run_count = 0;
       run_count < kMaxRunCount && remaining_count > 0 && chunk < get_end_chunk(); ++run_count) {
    const Run run = get_run(chunk);
    if (run.is_pending && run.sequences == sequences) {
      const uint64_t count = std::min(remaining_count, run.end_chunk - chunk);
      claim.chunks.add(chunk, chunk + count);
      claimed_.add(chunk, chunk + count);
      remaining_count -= count;
    }
    chunk = run.end_chunk;
  }
  cursor_ = claim.chunks.find_first_missing(cursor_);
  return claim;
}

}  // namespace remora
