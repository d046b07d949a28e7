#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/interval_set.h"

namespace remora {

// Approximate recent read counts of a volume's most-read chunks, in bounded memory.
class ReadHeat {
 public:
  void record_read(ChunkIndex chunk);
  // Returns up to `max_count` of `candidates` that were read, the most-read first.
  std::vector<ChunkIndex> find_hottest(const ChunkSet& candidates, size_t max_count) const;

 private:
  absl::btree_map<ChunkIndex, uint32_t> read_counts_;
  uint32_t reads_since_decay_ = 0;
};

}  // namespace remora
