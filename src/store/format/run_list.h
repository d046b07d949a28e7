#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "store/format/geometry.h"

namespace remora::store {

struct BlockEntry {
  Sequence version;  // Zero if the block was never written.
  Address address;   // Zero if it has no stored data.
  uint32_t checksum = 0;

  bool has_data() const { return address != Address(); }
  bool operator==(const BlockEntry&) const = default;
};

inline bool has_valid_address(const BlockEntry& entry, const Geometry& geometry) {
  return !entry.has_data() || (entry.address >= geometry.get_address(1) &&
                               entry.address.value() < geometry.get_block_count());
}

// The higher version wins. Equal versions have equal data, and `newer` is a repaired copy of it.
inline void merge_entry(BlockEntry& entry, const BlockEntry& newer) {
  if (newer.version >= entry.version) entry = newer;
}

// The entries of a page's or a chunk's blocks, by offset. Its size and cost depend on the number of
// runs, so unwritten blocks and the length of a zero range cost nothing.
class RunList {
 public:
  // A run with data has one block.
  struct Run {
    [[no_unique_address]] BlockEntry entry;  // Its version is above zero.
    uint16_t begin = 0;
    uint16_t end = 0;

    bool operator==(const Run&) const = default;
  };

  std::span<const Run> get_runs() const { return {runs_.data(), runs_.size()}; }  // Ascending.
  bool empty() const { return runs_.empty(); }
  size_t get_capacity_bytes() const { return runs_.capacity() * sizeof(Run); }
  BlockEntry get_entry(uint16_t offset) const;
  bool operator==(const RunList&) const = default;

  void reserve(size_t run_count) { runs_.reserve(run_count); }
  // The range is behind all runs.
  void append_run(uint16_t begin, uint16_t end, const BlockEntry& entry) {
    runs_.push_back({entry, begin, end});
  }
  // Applies merge_entry() to each block of the non-empty range [begin, end).
  void merge_run(uint16_t begin, uint16_t end, const BlockEntry& entry);
  void merge_runs(const RunList& newer);
  // Replaces the entry of a block that is in no longer run. Version zero removes it.
  void set_entry(uint16_t offset, const BlockEntry& entry);
  // Changes the block's address if it is `from`, which is not zero. Returns whether it was.
  bool move_block(uint16_t offset, Address from, Address to);
  template <class Predicate>
  void erase_runs(Predicate predicate) {
    runs_.erase(std::remove_if(runs_.begin(), runs_.end(), predicate), runs_.end());
  }

 private:
  // Returns the index of the first run that ends above `offset`.
  size_t find_run(uint16_t offset) const;

  absl::InlinedVector<Run, 1> runs_;
};
static_assert(sizeof(RunList::Run) == sizeof(BlockEntry));

}  // namespace remora::store
