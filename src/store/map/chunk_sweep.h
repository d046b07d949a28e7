#pragma once

#include "store/map/block_map.h"

namespace remora::store {

// Drops the chunks of one replica that have no version above a limit, in slices.
class ChunkSweep {
 public:
  Sequence get_limit() const { return limit_; }
  bool is_pending() const { return swept_limit_ < limit_; }
  void raise_limit(Sequence limit) { limit_ = std::max(limit_, limit); }
  // From now on, keeps the chunks with `version` or a higher one. `version` is above zero.
  void keep_version(Sequence version);
  // Does about 20 µs of a pending sweep. Returns the work that it left to the next checkpoint.
  uint64_t drop_chunks(BlockMap& map, absl::FunctionRef<void(ChunkIndex)> on_dropped);

 private:
  Sequence limit_;
  Sequence pass_limit_;   // Every chunk below `next_chunk_` has a higher version.
  Sequence swept_limit_;  // Every chunk has.
  ChunkIndex next_chunk_;
};

}  // namespace remora::store
