#include "replication/owner/read_heat.h"

#include <algorithm>

namespace remora {
namespace {

constexpr size_t kMaxChunkCount = 4096;
constexpr uint32_t kReadsPerDecay = 16384;

}  // namespace

void ReadHeat::record_read(ChunkIndex chunk) {
  if (read_counts_.size() < kMaxChunkCount || read_counts_.contains(chunk)) ++read_counts_[chunk];
  if (++reads_since_decay_ < kReadsPerDecay) return;
  reads_since_decay_ = 0;
  absl::erase_if(read_counts_, [](auto& entry) { return (entry.second /= 2) == 0; });
}

std::vector<ChunkIndex> ReadHeat::find_hottest(const ChunkSet& candidates, size_t max_count) const {
  std::vector<std::pair<uint32_t, ChunkIndex>> entries;
  for (const auto& [chunk, read_count] : read_counts_) {
    if (candidates.contains(chunk)) entries.emplace_back(read_count, chunk);
  }
  const auto end = entries.begin() + std::min(max_count, entries.size());
  std::partial_sort(entries.begin(), end, entries.end(), std::greater());
  std::vector<ChunkIndex> chunks;
  std::transform(entries.begin(), end, std::back_inserter(chunks),
                 [](const auto& entry) { return entry.second; });
  return chunks;
}

}  // namespace remora
