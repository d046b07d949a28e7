#include "store/map/chunk_sweep.h"

namespace remora::store {

void ChunkSweep::keep_version(Sequence version) {
  for (Sequence* limit : {&limit_, &pass_limit_, &swept_limit_}) {
    *limit = std::min(*limit, version - 1);
  }
}

uint64_t ChunkSweep::drop_chunks(BlockMap& map, absl::FunctionRef<void(ChunkIndex)> on_dropped) {
  constexpr uint64_t kMaxSliceCost = 256;  // The work, and one for each examined chunk.
  if (next_chunk_ == ChunkIndex()) pass_limit_ = limit_;
  uint64_t work = 0;
  for (uint64_t chunk_count = 0;; ++chunk_count) {
    const ChunkIndex chunk = map.find_written_chunk(next_chunk_);
    if (chunk == kNoChunk) {
      swept_limit_ = pass_limit_;
      next_chunk_ = {};
      return work;
    }
    // A replica of a few chunks is always swept at once.
    if (chunk_count + work >= kMaxSliceCost && chunk_count >= 3) return work;
    next_chunk_ = chunk + 1;
    if (map.get_summary(chunk).max_version > limit_) continue;
    work += map.drop_chunk(chunk);
    on_dropped(chunk);
  }
}

}  // namespace remora::store
