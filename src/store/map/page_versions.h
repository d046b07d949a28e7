#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "store/format/chunk_group.h"

namespace remora::store {

// An upper bound of the versions in each page of one replica, so that a catch-up reads only pages
// that may have changed. Exists only in memory, with two bytes for each page of the groups that
// were written since the store opened.
class PageVersions {
 public:
  // Bounds are multiples of this.
  static constexpr uint64_t kResolution = 128;

  // Call before `summaries`, which are those of the chunk's group, reflect `version`.
  void raise_bounds(const ChunkGroup& summaries, ChunkIndex chunk, uint32_t page_mask,
                    Sequence version);
  // Returns the pages of `chunk` in which a block may have a version of at least `min_version`.
  uint32_t get_page_mask(ChunkIndex chunk, Sequence min_version) const;

 private:
  // A page's bound is (base + offset) * kResolution.
  struct Bounds {
    uint64_t base = 0;
    std::array<uint16_t, kChunksPerGroup * kPagesPerChunk> offsets{};
  };

  absl::btree_map<GroupIndex, std::unique_ptr<Bounds>> groups_;
};

}  // namespace remora::store
