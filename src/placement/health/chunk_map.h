#pragma once

#include "proto/statistics.pb.h"
#include "store/contract/coverage.h"

namespace remora::placement {

inline constexpr uint64_t kMaxChunkMapCells = 512;

// Leaves `host` empty. The work grows with the number of runs in the sets, not with their size.
proto::ChunkMap make_chunk_map(uint64_t chunk_count, const ChunkSet& allocated_chunks,
                               ChunkSet complete_chunks);

}  // namespace remora::placement
