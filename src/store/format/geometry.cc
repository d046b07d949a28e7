#include "store/format/geometry.h"

#include <algorithm>
#include <bit>

namespace remora::store {

uint64_t choose_segment_bytes(uint64_t disk_bytes, const StoreOptions& options) {
  if (options.segment_bytes != 0) return options.segment_bytes;
  // Large disks trade the granularity of cleaning for a smaller segment table.
  if (disk_bytes >= 1024 * kGiB) return 32 * kMiB;
  return std::clamp(std::bit_floor(disk_bytes / 512), 512 * kKiB, 8 * kMiB);
}

absl::StatusOr<Geometry> make_geometry(uint64_t disk_bytes, uint64_t segment_bytes,
                                       const StoreOptions& options) {
  if (segment_bytes < kMinSegmentBytes || segment_bytes % kBlockBytes != 0) {
    return absl::InvalidArgumentError(
        fmt::format("segment_bytes={} is below {} or not a multiple of {}", segment_bytes,
                    kMinSegmentBytes, kBlockBytes));
  }
  if (disk_bytes / segment_bytes < kMinSegmentCount) {
    return absl::InvalidArgumentError(
        fmt::format("a capacity of {} bytes is less than {} segments of {} bytes", disk_bytes,
                    kMinSegmentCount, segment_bytes));
  }
  const uint64_t interval_bytes = std::min(options.checkpoint_interval_bytes, disk_bytes / 64);
  return Geometry{
      .segment_blocks = segment_bytes / kBlockBytes,
      .segment_count = disk_bytes / segment_bytes,
      .checkpoint_interval_blocks = divide_rounding_up(interval_bytes, kBlockBytes),
      .max_delta_work = std::min(8 * options.checkpoint_interval_bytes, disk_bytes) / kBlockBytes,
      .is_thin = options.is_thin,
      .can_recycle_segments = options.can_recycle_segments,
      .recycles_early = options.recycles_early,
      .discards_free_segments = options.discards_free_segments && !options.is_thin,
      .max_lent_segments =
          options.can_lend_segments ? disk_bytes / segment_bytes / kLentCapacityDivisor : 0};
}

}  // namespace remora::store
