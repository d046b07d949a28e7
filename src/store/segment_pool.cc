#include "store/segment_pool.h"

#include <algorithm>

#include "base/check.h"

namespace remora::store {
namespace {

constexpr uint64_t kSliceBlocks = 256 * kKiB / kBlockBytes;
constexpr Duration kPause = 1ms;
constexpr Duration kIdleTimeout = 2s;
// Deallocation blocks every write to the file while it runs.
constexpr uint64_t kDeallocationSliceBlocks = kMiB / kBlockBytes;

}  // namespace

SegmentPool::SegmentPool(Device& device, const Geometry& geometry, SegmentTable& segments)
    : device_(device),
      geometry_(geometry),
      segments_(segments),
      zeros_(kSliceBlocks * kBlockBytes),
      pause_timer_(device.get_loop()),
      activity_timer_(device.get_loop()) {
  std::ranges::fill(zeros_.bytes(), std::byte{0});
}

void SegmentPool::prewrite(Address begin, Address end, Duration pause, Disk::Completion done) {
  if (begin == end || device_.is_failed()) {
    device_.sync(std::move(done));
    return;
  }
  const uint64_t block_count = std::min(kSliceBlocks, end - begin);
  auto write_remainder = [=, this, done = std::move(done)]() mutable {
    prewrite(begin + block_count, end, pause, std::move(done));
  };
  device_.write(begin, zeros_.slice(0, block_count * kBlockBytes), Disk::Durability::kVolatile,
                [this, pause, write_remainder = std::move(write_remainder)](IoError) mutable {
                  pause_timer_.start(pause, std::move(write_remainder));
                });
}

void SegmentPool::handle_allocation() {
  activity_timer_.start(kIdleTimeout, [this] { schedule_maintenance(); });
  schedule_maintenance();
}

void SegmentPool::schedule_maintenance() {
  if (!geometry_.is_thin || std::exchange(is_busy_, true)) return;
  pause_timer_.start(kPause, [this] { run_maintenance(); });
}

void SegmentPool::run_maintenance() {
  const FreeSegments& free = segments_.get_free_segments();
  const uint64_t written_count = free.count_backed(Backing::kWritten);
  // Checkpoints free segments in bursts, which a busy log consumes before the next one.
  const uint64_t target_count = geometry_.get_pool_segments();
  const uint64_t retained_count =
      target_count +
      (activity_timer_.is_running() ? geometry_.get_checkpoint_interval_segments() * 3 / 2 : 0);
  // A segment cannot be allocated during its maintenance.
  const bool can_take_segments =
      !device_.is_failed() && free.count_all() > kDataReserveSegments + 1;
  if (can_take_segments && written_count < std::min(target_count, free.count_all())) {
    prewrite_segment();
  } else if (can_take_segments && free.count_backed(Backing::kUnknown) > 0) {
    deallocate_segment(Backing::kUnknown);
  } else if (can_take_segments && written_count > retained_count) {
    deallocate_segment(Backing::kWritten);
  } else {
    is_busy_ = false;
  }
}

void SegmentPool::prewrite_segment() {
  static constexpr std::array kPreference{Backing::kUnknown, Backing::kHole};
  const SegmentIndex segment = segments_.get_free_segments().take_lowest(kPreference).value_or(0);
  REMORA_CHECK(segment != 0);
  prewrite(geometry_.get_address(segment), geometry_.get_address(segment + 1), kPause,
           [this, segment](IoError) {
             segments_.get_free_segments().add(segment, Backing::kWritten);
             finish_operation();
           });
}

void SegmentPool::deallocate_segment(Backing backing) {
  deallocate_slices(segments_.get_free_segments().take_highest(backing), 0);
}

void SegmentPool::deallocate_slices(SegmentIndex segment, uint64_t offset_blocks) {
  if (offset_blocks == geometry_.segment_blocks) {
    segments_.get_free_segments().add(segment, Backing::kHole);
    return finish_operation();
  }
  const uint64_t block_count =
      std::min(kDeallocationSliceBlocks, geometry_.segment_blocks - offset_blocks);
  device_.deallocate(geometry_.get_address(segment, offset_blocks), block_count,
                     [this, segment, end = offset_blocks + block_count](IoError) {
                       pause_timer_.start(kPause, [=, this] { deallocate_slices(segment, end); });
                     });
}

void SegmentPool::finish_operation() {
  is_busy_ = false;
  schedule_maintenance();
}

}  // namespace remora::store
