#include "placement/health/chunk_map.h"

#include <algorithm>

namespace remora::placement {
namespace {

void count_chunks(const ChunkSet& chunks, uint64_t chunk_count, uint64_t chunks_per_cell,
                  google::protobuf::RepeatedField<uint32_t>& counts) {
  counts.Resize(static_cast<int>((chunk_count + chunks_per_cell - 1) / chunks_per_cell), 0);
  for (const auto& [begin, end] : chunks.intervals()) {
    const uint64_t end_chunk = std::min(end.value(), chunk_count);
    for (uint64_t chunk = begin.value(); chunk < end_chunk;) {
      const uint64_t cell = chunk / chunks_per_cell;
      const uint64_t next_chunk = std::min(end_chunk, (cell + 1) * chunks_per_cell);
      counts[static_cast<int>(cell)] += next_chunk - chunk;
      chunk = next_chunk;
    }
  }
}

}  // namespace

proto::ChunkMap make_chunk_map(uint64_t chunk_count, const ChunkSet& allocated_chunks,
                               ChunkSet complete_chunks) {
  const uint64_t chunks_per_cell = (chunk_count + kMaxChunkMapCells - 1) / kMaxChunkMapCells;
  complete_chunks.intersect(allocated_chunks);
  proto::ChunkMap map;
  map.set_bytes_per_cell(chunks_per_cell * kChunkBytes);
  count_chunks(allocated_chunks, chunk_count, chunks_per_cell, *map.mutable_allocated_counts());
  count_chunks(complete_chunks, chunk_count, chunks_per_cell, *map.mutable_local_counts());
  return map;
}

}  // namespace remora::placement
