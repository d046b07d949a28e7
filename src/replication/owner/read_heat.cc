#include "replication/owner/read_heat.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace remora {
namespace {

constexpr size_t kBucketCount = 1021;  // A prime, so that strided reads use every bucket.
// The counts of one bucket are halved after this many reads, so all are after about 16,000.
constexpr uint64_t kReadsPerDecay = 16;

}  // namespace

void ReadHeat::record_read(ChunkIndex chunk) {
  buckets_.resize(kBucketCount);
  if (++read_count_ % kReadsPerDecay == 0) {
    for (Entry& entry : buckets_[read_count_ / kReadsPerDecay % kBucketCount])
      entry.read_count /= 2;
  }
  auto& bucket = buckets_[chunk.value() % kBucketCount];
  for (Entry& entry : bucket) {
    if (entry.chunk != chunk.value()) continue;
    ++entry.read_count;
    return;
  }
  // A scan replaces only chunks that were read once.
  Entry& coldest = *std::ranges::min_element(bucket, {}, &Entry::read_count);
  if (coldest.read_count <= 1) coldest = {static_cast<uint32_t>(chunk.value()), 1};
}

std::vector<ChunkIndex> ReadHeat::rank_chunks() const {
  std::array<std::vector<ChunkIndex>, std::numeric_limits<uint32_t>::digits> ranks;
  for (const auto& bucket : buckets_) {
    for (const auto& [chunk, read_count] : bucket) {
      if (read_count > 0) ranks.at(std::countl_zero(read_count)).emplace_back(chunk);
    }
  }
  std::vector<ChunkIndex> chunks;
  for (const auto& rank : ranks) chunks.insert(chunks.end(), rank.begin(), rank.end());
  return chunks;
}

}  // namespace remora
