#include "store/contract/coverage.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/check.h"
#include "base/status_macros.h"
#include "proto/conversions.h"

namespace remora {
namespace {

constexpr Sequence kFirstSequence(1);

Sequence get_highest(const SequenceSet& set) {
  return set.empty() ? Sequence() : set.get_end() - 1;
}

}  // namespace

Coverage::Coverage(uint64_t chunk_count) : chunk_count_(chunk_count) {}

absl::StatusOr<Coverage> Coverage::decode(const proto::Coverage& message, uint64_t chunk_count) {
  Coverage coverage(chunk_count);
  REMORA_ASSIGN_OR_RETURN(coverage.all_chunks_, decode_intervals<Sequence>(message.all_chunks()));
  REMORA_RETURN_IF_ERROR(coverage.decode_sets(message));
  REMORA_RETURN_IF_ERROR(coverage.decode_additions(message));
  return coverage;
}

absl::Status Coverage::decode_additions(const proto::Coverage& message) {
  uint64_t previous_end = 0;
  for (const proto::Coverage::Addition& addition : message.additions()) {
    if (addition.begin_chunk() < previous_end || addition.begin_chunk() >= addition.end_chunk() ||
        addition.end_chunk() > chunk_count_) {
      return absl::InvalidArgumentError(
          fmt::format("coverage range [{}, {}) is empty or outside chunks [{}, {})",
                      addition.begin_chunk(), addition.end_chunk(), previous_end, chunk_count_));
    }
    previous_end = addition.end_chunk();
    REMORA_ASSIGN_OR_RETURN(const auto sequences, decode_intervals<Sequence>(addition.sequences()));
    add(ChunkIndex(addition.begin_chunk()), ChunkIndex(addition.end_chunk()), sequences);
  }
  return absl::OkStatus();
}

absl::Status Coverage::decode_sets(const proto::Coverage& message) {
  if (message.sets().empty() && message.index_bitmaps().empty()) return absl::OkStatus();
  if (message.index_bitmaps_size() > std::numeric_limits<SetIndex>::digits) {
    return absl::InvalidArgumentError(
        fmt::format("coverage has {} index bitmaps", message.index_bitmaps_size()));
  }
  for (const std::string& encoded : message.index_bitmaps()) {
    REMORA_ASSIGN_OR_RETURN(index_bitmaps_.emplace_back(),
                            ChunkBitmap::decode(encoded, chunk_count_));
  }
  for (const proto::IntervalSet& encoded : message.sets()) {
    REMORA_ASSIGN_OR_RETURN(sets_.emplace_back().sequences, decode_intervals<Sequence>(encoded));
  }
  for (ChunkIndex chunk, end_chunk; chunk.value() < chunk_count_; chunk = end_chunk) {
    end_chunk = find_run_end(chunk);
    const SetIndex index = get_index(chunk);
    if (index >= sets_.size()) {
      return absl::InvalidArgumentError(
          fmt::format("coverage of chunk {} names set {} of {}", chunk, index, sets_.size()));
    }
    sets_[index].chunk_count += end_chunk - chunk;
  }
  rebuild_lookup();
  extract_common_sequences();
  return absl::OkStatus();
}

proto::Coverage Coverage::encode() const {
  proto::Coverage message;
  *message.mutable_all_chunks() = encode_intervals(all_chunks_);
  for (const SharedSet& set : sets_) *message.add_sets() = encode_intervals(set.sequences);
  for (const ChunkBitmap& bitmap : index_bitmaps_) message.add_index_bitmaps(bitmap.encode());
  return message;
}

void Coverage::add_to_all_chunks(Sequence sequence) {
  add_common_sequences(sequence, sequence + 1);
}

void Coverage::add(ChunkIndex begin_chunk, ChunkIndex end_chunk, const SequenceSet& sequences) {
  REMORA_CHECK_LE(end_chunk.value(), chunk_count_);
  SequenceSet added = sequences;
  added.remove(all_chunks_);
  if (begin_chunk >= end_chunk || added.empty()) return;
  if (end_chunk - begin_chunk == chunk_count_) {
    for (const auto& [begin, end] : added.intervals()) add_common_sequences(begin, end);
    return;
  }
  if (sets_.empty()) assign_set(ChunkIndex(), ChunkIndex(chunk_count_), {});
  some_chunks_.add(added);
  bool is_any_set_released = false;
  for (ChunkIndex chunk = begin_chunk, run_end; chunk < end_chunk; chunk = run_end) {
    run_end = std::min(find_run_end(chunk), end_chunk);
    const SetIndex index = get_index(chunk);
    SequenceSet merged = sets_[index].sequences;
    merged.intersect(some_chunks_);
    merged.add(added);
    assign_set(chunk, run_end, merged);
    is_any_set_released |= release_set(index, run_end - chunk);
  }
  // While all former sets remain, each of `some_chunks_` is still missing from one of them.
  if (is_any_set_released) extract_common_sequences();
}

void Coverage::remove_through(Sequence sequence) {
  all_chunks_.remove(Sequence(), sequence + 1);
  for (SharedSet& set : sets_) set.sequences.remove(Sequence(), sequence + 1);
  rebuild_lookup();
}

void Coverage::grow(uint64_t chunk_count) {
  REMORA_CHECK_LT(chunk_count_, chunk_count);
  if (!sets_.empty()) assign_set(ChunkIndex(chunk_count_), ChunkIndex(chunk_count), {});
  chunk_count_ = chunk_count;
}

Coverage::Run Coverage::get_run(ChunkIndex chunk) const {
  REMORA_CHECK_LT(chunk.value(), chunk_count_);
  Run run{find_run_end(chunk), all_chunks_};
  if (!sets_.empty()) run.sequences.add(sets_[get_index(chunk)].sequences);
  return run;
}

Sequence Coverage::find_last_gap(ChunkIndex chunk, Sequence through) const {
  Sequence gap = all_chunks_.find_last_missing(through);
  if (sets_.empty()) return gap;
  const SequenceSet& addition = sets_[get_index(chunk)].sequences;
  while (gap != Sequence() && addition.contains(gap)) {
    gap = all_chunks_.find_last_missing(addition.find_last_missing(gap));
  }
  return gap;
}

Sequence Coverage::get_complete_through() const {
  return all_chunks_.find_first_missing(kFirstSequence) - 1;
}

ChunkSet Coverage::find_incomplete_chunks(Sequence through) const {
  ChunkSet chunks;
  for (ChunkIndex chunk, end_chunk; chunk.value() < chunk_count_; chunk = end_chunk) {
    end_chunk = find_run_end(chunk);
    if (find_last_gap(chunk, through) != Sequence()) chunks.add(chunk, end_chunk);
  }
  return chunks;
}

Sequence Coverage::get_highest_sequence() const {
  return std::max(get_highest(all_chunks_), get_highest(some_chunks_));
}

Coverage::SetIndex Coverage::get_index(ChunkIndex chunk) const {
  SetIndex index = 0;
  for (size_t bit = 0; bit < index_bitmaps_.size(); ++bit) {
    if (index_bitmaps_[bit].contains(chunk)) index |= 1U << bit;
  }
  return index;
}

ChunkIndex Coverage::find_run_end(ChunkIndex chunk) const {
  ChunkIndex end_chunk(chunk_count_);
  for (const ChunkBitmap& bitmap : index_bitmaps_)
    end_chunk = bitmap.find_run_end(chunk, end_chunk);
  return end_chunk;
}

void Coverage::assign_set(ChunkIndex begin_chunk, ChunkIndex end_chunk,
                          const SequenceSet& sequences) {
  const auto [entry, is_new] = indexes_by_set_.try_emplace(sequences, sets_.size());
  SetIndex& index = entry->second;
  if (is_new && free_indexes_.empty()) {
    sets_.push_back({sequences});
  } else if (is_new) {
    index = free_indexes_.back();
    free_indexes_.pop_back();
    sets_[index] = {sequences};
  }
  sets_[index].chunk_count += end_chunk - begin_chunk;
  index_bitmaps_.resize(std::max<size_t>(index_bitmaps_.size(), std::bit_width(index)));
  for (size_t bit = 0; bit < index_bitmaps_.size(); ++bit) {
    if ((index >> bit & 1U) != 0) {
      index_bitmaps_[bit].add(begin_chunk, end_chunk);
    } else {
      index_bitmaps_[bit].remove(begin_chunk, end_chunk);
    }
  }
}

bool Coverage::release_set(SetIndex index, uint64_t chunk_count) {
  sets_[index].chunk_count -= chunk_count;
  if (sets_[index].chunk_count > 0) return false;
  indexes_by_set_.erase(std::exchange(sets_[index].sequences, {}));
  free_indexes_.push_back(index);
  return true;
}

void Coverage::rebuild_lookup() {
  some_chunks_ = {};
  indexes_by_set_.clear();
  free_indexes_.clear();
  for (SetIndex index = 0; index < sets_.size(); ++index) {
    if (sets_[index].chunk_count == 0) {
      free_indexes_.push_back(index);
      continue;
    }
    indexes_by_set_.try_emplace(sets_[index].sequences, index);
    some_chunks_.add(sets_[index].sequences);
  }
  some_chunks_.remove(all_chunks_);
  clear_table_if_uniform();
}

void Coverage::add_common_sequences(Sequence begin, Sequence end) {
  all_chunks_.add(begin, end);
  if (sets_.empty()) return;
  some_chunks_.remove(begin, end);
  clear_table_if_uniform();
}

void Coverage::extract_common_sequences() {
  SequenceSet common = some_chunks_;
  for (size_t step = 0; step < sets_.size(); ++step, ++search_start_index_) {
    const SharedSet& set = sets_[search_start_index_ %= sets_.size()];
    if (set.chunk_count > 0) common.intersect(set.sequences);
    if (common.empty()) return;
  }
  for (const auto& [begin, end] : common.intervals()) add_common_sequences(begin, end);
}

void Coverage::clear_table_if_uniform() {
  if (!some_chunks_.empty()) return;
  Coverage uniform(chunk_count_);
  uniform.all_chunks_ = std::move(all_chunks_);
  *this = std::move(uniform);
}

}  // namespace remora
