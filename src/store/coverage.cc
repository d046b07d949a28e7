#include "store/coverage.h"

#include <algorithm>

#include "base/check.h"
#include "proto/conversions.h"

// Invariants: `additions_` is empty or has the key zero and at least two ranges; no range shares a
// sequence with `all_chunks_`; adjacent ranges differ; no sequence is in every range.

namespace remora {
namespace {

constexpr Sequence kFirstSequence(1);

Sequence get_highest(const SequenceSet& set) {
  return set.empty() ? Sequence() : set.intervals().back().end - 1;
}

}  // namespace

Coverage::Coverage(uint64_t chunk_count) : chunk_count_(chunk_count) {}

absl::StatusOr<Coverage> Coverage::decode(const proto::Coverage& message, uint64_t chunk_count) {
  Coverage coverage(chunk_count);
  auto all_chunks = decode_intervals<Sequence>(message.all_chunks());
  if (!all_chunks.ok()) return all_chunks.status();
  coverage.all_chunks_ = *std::move(all_chunks);
  uint64_t previous_end = 0;
  for (const proto::Coverage::Addition& addition : message.additions()) {
    if (addition.begin_chunk() < previous_end || addition.begin_chunk() >= addition.end_chunk() ||
        addition.end_chunk() > chunk_count) {
      return absl::InvalidArgumentError(
          fmt::format("coverage range [{}, {}) is empty or outside chunks [{}, {})",
                      addition.begin_chunk(), addition.end_chunk(), previous_end, chunk_count));
    }
    previous_end = addition.end_chunk();
    auto sequences = decode_intervals<Sequence>(addition.sequences());
    if (!sequences.ok()) return sequences.status();
    coverage.add_to_range(ChunkIndex(addition.begin_chunk()), ChunkIndex(addition.end_chunk()),
                          *std::move(sequences));
  }
  coverage.extract_common_sequences();
  return coverage;
}

proto::Coverage Coverage::encode() const {
  proto::Coverage message;
  *message.mutable_all_chunks() = encode_intervals(all_chunks_);
  for (auto range = additions_.begin(); range != additions_.end(); ++range) {
    if (range->second.empty()) continue;
    proto::Coverage::Addition& addition = *message.add_additions();
    addition.set_begin_chunk(range->first.value());
    addition.set_end_chunk(get_range_end(range).value());
    *addition.mutable_sequences() = encode_intervals(range->second);
  }
  return message;
}

void Coverage::add_to_all_chunks(Sequence sequence) {
  all_chunks_.add(sequence, sequence + 1);
  if (sequence <= highest_addition_) remove_from_additions(sequence, sequence + 1);
}

void Coverage::add(ChunkIndex begin_chunk, ChunkIndex end_chunk, const SequenceSet& sequences) {
  REMORA_CHECK_LE(end_chunk.value(), chunk_count_);
  if (begin_chunk >= end_chunk) return;
  add_to_range(begin_chunk, end_chunk, sequences);
  extract_common_sequences();
}

void Coverage::remove_through(Sequence sequence) {
  all_chunks_.remove(Sequence(), sequence + 1);
  remove_from_additions(Sequence(), sequence + 1);
}

void Coverage::grow(uint64_t chunk_count) {
  REMORA_CHECK_LT(chunk_count_, chunk_count);
  if (!additions_.empty() && !additions_.rbegin()->second.empty()) {
    additions_.try_emplace(ChunkIndex(chunk_count_));
  }
  chunk_count_ = chunk_count;
}

Coverage::Run Coverage::get_run(ChunkIndex chunk) const {
  REMORA_CHECK_LT(chunk.value(), chunk_count_);
  Run run{ChunkIndex(chunk_count_), all_chunks_};
  if (additions_.empty()) return run;
  const auto range = std::prev(additions_.upper_bound(chunk));
  run.end_chunk = get_range_end(range);
  run.sequences.add(range->second);
  return run;
}

Sequence Coverage::find_last_gap(ChunkIndex chunk, Sequence through) const {
  Sequence gap = all_chunks_.find_last_missing(through);
  if (additions_.empty()) return gap;
  const SequenceSet& addition = std::prev(additions_.upper_bound(chunk))->second;
  while (gap != Sequence() && addition.contains(gap)) {
    gap = all_chunks_.find_last_missing(addition.find_last_missing(gap));
  }
  return gap;
}

Sequence Coverage::get_complete_through() const {
  return all_chunks_.find_first_missing(kFirstSequence) - 1;
}

ChunkSet Coverage::find_incomplete_chunks(Sequence through) const {
  SequenceSet missing(kFirstSequence, through + 1);
  missing.remove(all_chunks_);
  if (missing.empty()) return {};
  if (additions_.empty()) return {ChunkIndex(), ChunkIndex(chunk_count_)};
  ChunkSet chunks;
  for (auto range = additions_.begin(); range != additions_.end(); ++range) {
    const bool is_complete = std::ranges::all_of(missing.intervals(), [&](const auto& interval) {
      return range->second.contains(interval.begin, interval.end);
    });
    if (!is_complete) chunks.add(range->first, get_range_end(range));
  }
  return chunks;
}

Sequence Coverage::get_highest_sequence() const {
  return std::max(get_highest(all_chunks_), highest_addition_);
}

ChunkIndex Coverage::get_range_end(Ranges::const_iterator range) const {
  return ++range == additions_.end() ? ChunkIndex(chunk_count_) : range->first;
}

Coverage::Ranges::iterator Coverage::split_range(ChunkIndex chunk) {
  if (chunk.value() == chunk_count_) return additions_.end();
  return additions_.try_emplace(chunk, std::prev(additions_.upper_bound(chunk))->second).first;
}

void Coverage::add_to_range(ChunkIndex begin_chunk, ChunkIndex end_chunk, SequenceSet sequences) {
  sequences.remove(all_chunks_);
  if (sequences.empty()) return;
  highest_addition_ = std::max(highest_addition_, get_highest(sequences));
  additions_.try_emplace(ChunkIndex());
  const auto begin = split_range(begin_chunk);
  const auto end = split_range(end_chunk);
  for (auto range = begin; range != end; ++range) range->second.add(sequences);
  merge_equal_ranges(begin == additions_.begin() ? begin : std::prev(begin), end_chunk);
}

void Coverage::remove_from_additions(Sequence begin, Sequence end) {
  highest_addition_ = Sequence();
  if (additions_.empty()) return;
  for (auto& [chunk, sequences] : additions_) {
    sequences.remove(begin, end);
    highest_addition_ = std::max(highest_addition_, get_highest(sequences));
  }
  merge_equal_ranges(additions_.begin(), ChunkIndex(chunk_count_));
  if (additions_.size() == 1) additions_.clear();
}

void Coverage::merge_equal_ranges(Ranges::iterator range, ChunkIndex last_chunk) {
  for (auto next = std::next(range); next != additions_.end() && next->first <= last_chunk;) {
    if (next->second == range->second) {
      next = additions_.erase(next);
    } else {
      range = next++;
    }
  }
}

void Coverage::extract_common_sequences() {
  if (additions_.empty()) return;
  SequenceSet common = additions_.rbegin()->second;
  for (const auto& [chunk, sequences] : additions_) {
    common.intersect(sequences);
    if (common.empty()) return;
  }
  all_chunks_.add(common);
  for (const auto& interval : common.intervals()) {
    remove_from_additions(interval.begin, interval.end);
  }
}

}  // namespace remora
