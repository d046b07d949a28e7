#include "store/space/segment_pool.h"

#include <algorithm>

namespace remora::store {
namespace {

constexpr uint64_t kSliceBlocks = 256 * kKiB / kBlockBytes;
// Allocation and deallocation block every write to the file while they run.
constexpr uint64_t kAllocationSliceBlocks = kMiB / kBlockBytes;
constexpr Duration kPause = 1ms;
constexpr Duration kWindow = 1s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

SegmentPool::SegmentPool(Device& device, const Geometry& geometry, SegmentTable& segments)
    : device_(device),
      geometry_(geometry),
      segments_(segments),
      free_(segments.get_free_segments()),
      zeros_(kSliceBlocks * kBlockBytes),
      pause_timer_(device.get_loop()),
      retry_timer_(device.get_loop()),
      window_timer_(device.get_loop()) {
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
  if (!geometry_.is_thin) return;
  ++window_count_;
  if (!window_timer_.is_running()) start_window();
  device_.defer([this] { schedule_maintenance(); });
}

void SegmentPool::schedule_maintenance() {
  if (!geometry_.is_thin) return;
  reserve_segment();
  if (!std::exchange(is_busy_, true)) pause_timer_.start(kPause, [this] { run_maintenance(); });
}

void SegmentPool::free_space_for_map() {
  needs_space_for_map_ = true;
  schedule_maintenance();
}

void SegmentPool::start_window() {
  window_timer_.start(kWindow, [this] {
    previous_window_count_ = std::exchange(window_count_, 0);
    if (previous_window_count_ > 0) start_window();
    schedule_maintenance();
  });
}

// A segment cannot be allocated during its maintenance.
bool SegmentPool::can_take_segment() const {
  return !device_.is_failed() && free_.count_all() > kDataReserveSegments + 1;
}

void SegmentPool::reserve_segment() {
  if (is_reserving_ || retry_timer_.is_running() || device_.is_map_full()) return;
  const uint64_t target_count =
      geometry_.get_pool_segments() +
      std::min(count_recent_allocations() / 2, geometry_.get_checkpoint_interval_segments());
  static constexpr std::array kPreference{Backing::kUnknown, Backing::kHole};
  const std::optional<SegmentIndex> segment =
      can_take_segment() && free_.count_reserved() + prewriting_count_ < target_count
          ? free_.take_lowest(kPreference)
          : std::nullopt;
  if (!segment) return segments_.set_growth_blocked(false);
  is_reserving_ = true;
  reserve_slices(*segment, 0);
}

void SegmentPool::reserve_slices(SegmentIndex segment, uint64_t offset_blocks) {
  const uint64_t end = std::min(offset_blocks + kAllocationSliceBlocks, geometry_.segment_blocks);
  device_.allocate(geometry_.get_address(segment, offset_blocks), end - offset_blocks,
                   [=, this](IoError error) {
                     if (error == IoError::kNone && end < geometry_.segment_blocks)
                       return reserve_slices(segment, end);
                     segments_.set_growth_blocked(error == IoError::kNoSpace);
                     if (error != IoError::kNoSpace)
                       return finish_reservation(segment, Backing::kAllocated);
                     retry_timer_.start(kRetryDelay, [this] { schedule_maintenance(); });
                     device_.deallocate(
                         geometry_.get_address(segment), geometry_.segment_blocks,
                         [this, segment](IoError) { finish_reservation(segment, Backing::kHole); });
                   });
}

void SegmentPool::finish_reservation(SegmentIndex segment, Backing backing) {
  free_.add(segment, backing);
  is_reserving_ = false;
  schedule_maintenance();
}

void SegmentPool::run_maintenance() {
  // Checkpoints free segments in bursts, which a busy log consumes before the next one.
  const uint64_t retained_count = std::exchange(needs_space_for_map_, false)
                                      ? 0
                                      : geometry_.get_pool_segments() + count_recent_allocations();
  const bool has_unwritten = free_.count_backed(Backing::kAllocated) > 0;
  if (can_take_segment()) {
    if (free_.count_reserved() > retained_count) {
      return deallocate_slices(
          free_.take_highest(has_unwritten ? Backing::kAllocated : Backing::kWritten), 0);
    }
    if (has_unwritten && free_.count_backed(Backing::kWritten) < geometry_.get_pool_segments())
      return prewrite_segment();
    if (free_.count_backed(Backing::kUnknown) > 0 && !is_reserving_)
      return deallocate_slices(free_.take_highest(Backing::kUnknown), 0);
  }
  is_busy_ = false;
}

void SegmentPool::prewrite_segment() {
  const SegmentIndex segment = free_.take_highest(Backing::kAllocated);
  prewriting_count_ = 1;
  prewrite(geometry_.get_address(segment), geometry_.get_address(segment + 1), kPause,
           [this, segment](IoError) { finish_operation(segment, Backing::kWritten); });
}

void SegmentPool::deallocate_slices(SegmentIndex segment, uint64_t offset_blocks) {
  if (offset_blocks == geometry_.segment_blocks) return finish_operation(segment, Backing::kHole);
  const uint64_t block_count =
      std::min(kAllocationSliceBlocks, geometry_.segment_blocks - offset_blocks);
  device_.deallocate(geometry_.get_address(segment, offset_blocks), block_count,
                     [this, segment, end = offset_blocks + block_count](IoError) {
                       pause_timer_.start(kPause, [=, this] { deallocate_slices(segment, end); });
                     });
}

void SegmentPool::finish_operation(SegmentIndex segment, Backing backing) {
  free_.add(segment, backing);
  prewriting_count_ = 0;
  is_busy_ = false;
  schedule_maintenance();
}

}  // namespace remora::store
