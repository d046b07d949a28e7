#pragma once

#include <array>
#include <vector>

#include "base/types.h"

namespace remora {

// Approximate recent read counts of a volume's most-read chunks, in a set-associative table.
class ReadHeat {
 public:
  // Takes constant time.
  void record_read(ChunkIndex chunk);
  // Returns up to about 4,000 chunks, by descending binary logarithm of their read count.
  std::vector<ChunkIndex> rank_chunks() const;

 private:
  struct Entry {
    uint32_t chunk = 0;
    uint32_t read_count = 0;
  };

  std::vector<std::array<Entry, 4>> buckets_;  // Empty until the first read.
  uint64_t read_count_ = 0;
};

}  // namespace remora
