#pragma once

#include <bit>
#include <memory>

#include "store/format/map_types.h"

namespace remora::store {

inline constexpr ChunkSummary kEmptySummary;

// The summaries of kChunksPerGroup chunks, by offset. A chunk without one takes no memory.
class ChunkGroup {
 public:
  // Creates an empty summary for each bit of `mask`.
  explicit ChunkGroup(uint64_t mask = 0);

  // Returns the offsets that have a summary.
  uint64_t get_mask() const { return mask_; }
  bool empty() const { return mask_ == 0; }
  const ChunkSummary& get_summary(uint64_t offset) const {
    return has_summary(offset) ? summaries_[get_index(offset)] : kEmptySummary;
  }
  // These two invalidate references to the other summaries.
  ChunkSummary& find_or_add_summary(uint64_t offset) {
    if (!has_summary(offset)) add_summary(offset);
    return summaries_[get_index(offset)];
  }
  void erase_summary(uint64_t offset);

 private:
  using Summaries = ChunkSummary[];  // NOLINT(*-avoid-c-arrays): `mask_` implies the size.

  bool has_summary(uint64_t offset) const { return ((mask_ >> offset) & 1U) != 0; }
  size_t get_index(uint64_t offset) const { return std::popcount(mask_ & ((1ULL << offset) - 1)); }
  size_t get_count() const { return std::popcount(mask_); }
  void add_summary(uint64_t offset);

  uint64_t mask_;
  std::unique_ptr<Summaries> summaries_;  // Has space for std::bit_ceil(get_count()).
};

}  // namespace remora::store
