#include "store/map/page_versions.h"

#include <algorithm>

namespace remora::store {
namespace {

// A group with fewer written chunks gets no bounds, so that memory follows the data.
constexpr int kMinChunkCount = 4;

uint64_t convert_to_units(Sequence version) {
  return divide_rounding_up(version.value(), PageVersions::kResolution);
}

}  // namespace

void PageVersions::raise_bounds(const ChunkGroup& summaries, ChunkIndex chunk, uint32_t page_mask,
                                Sequence version) {
  if (std::popcount(summaries.get_mask()) < kMinChunkCount && !groups_.contains(get_group(chunk)))
    return;
  std::unique_ptr<Bounds>& bounds = groups_[get_group(chunk)];
  if (bounds == nullptr) {
    bounds = std::make_unique<Bounds>();
    for (uint64_t offset = 0; offset < kChunksPerGroup; ++offset) {
      bounds->base =
          std::max(bounds->base, convert_to_units(summaries.get_summary(offset).max_version));
    }
  }
  const uint64_t units = convert_to_units(version);
  if (units <= bounds->base) return;
  if (units - bounds->base > UINT16_MAX) {
    // The oldest bounds rise to the new base. A quarter of the range becomes free.
    const uint64_t shift = units - bounds->base - (UINT16_MAX / 4 * 3);
    for (uint16_t& offset : bounds->offsets) offset -= std::min<uint64_t>(offset, shift);
    bounds->base += shift;
  }
  for (; page_mask != 0; page_mask &= page_mask - 1) {
    uint16_t& offset = bounds->offsets.at((get_group_offset(chunk) * kPagesPerChunk) +
                                          std::countr_zero(page_mask));
    offset = std::max<uint64_t>(offset, units - bounds->base);
  }
}

uint32_t PageVersions::get_page_mask(ChunkIndex chunk, Sequence min_version) const {
  const auto found = groups_.find(get_group(chunk));
  if (found == groups_.end()) return kAllPages;
  const auto& [base, offsets] = *found->second;
  uint32_t mask = 0;
  for (uint64_t page = 0; page < kPagesPerChunk; ++page) {
    const uint64_t units = base + offsets.at((get_group_offset(chunk) * kPagesPerChunk) + page);
    if (units >= convert_to_units(min_version)) mask |= 1U << page;
  }
  return mask;
}

}  // namespace remora::store
