#include "store/space/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace remora::store {
namespace {

constexpr uint64_t kSliceBlocks = 256 * kKiB / kBlockBytes;
constexpr uint64_t kUrgentSliceBlocks = 2 * kSliceBlocks;
// Allocation and deallocation wait for the writes to the file, and block further ones. The duration
// of an allocation hardly depends on its size.
constexpr uint64_t kDeallocationSliceBlocks = kMiB / kBlockBytes;
constexpr uint64_t kMaxReservationSegments = 8;
constexpr uint64_t kMaxLendCount = 32;  // In one call of free_space_for_map().
constexpr Duration kPause = 1ms;
constexpr Duration kWindow = 1s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

SegmentPool::SegmentPool(Device& device, const Geometry& geometry, SegmentTable& segments,
                         Callback<void()> on_change)
    : device_(device),
      geometry_(geometry),
      segments_(segments),
      free_(segments.get_free_segments()),
      on_change_(std::move(on_change)),
      zeros_(kUrgentSliceBlocks * kBlockBytes),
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
  // The log has taken a second segment since the pool was complete.
  const bool is_urgent =
      free_.count_backed(Backing::kWritten) + 1 < geometry_.get_pool_segments() &&
      count_recent_allocations() > 0;
  const uint64_t block_count = std::min(is_urgent ? kUrgentSliceBlocks : kSliceBlocks, end - begin);
  auto write_remainder = [=, this, done = std::move(done)]() mutable {
    prewrite(begin + block_count, end, pause, std::move(done));
  };
  device_.write(begin, zeros_.slice(0, block_count * kBlockBytes), Disk::Durability::kVolatile,
                [=, this, write_remainder = std::move(write_remainder)](IoError) mutable {
                  pause_timer_.start(is_urgent ? Duration::zero() : pause,
                                     std::move(write_remainder));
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
  on_change_();
}

void SegmentPool::free_space_for_map() {
  if (geometry_.is_thin) {
    is_deallocation_requested_ = true;
    return schedule_maintenance();
  }
  for (uint64_t count = std::clamp<uint64_t>(segments_.get_map_reserve_count(), 1, kMaxLendCount);
       count > 0; --count) {
    const std::optional<SegmentIndex> segment = segments_.lend_segment();
    if (!segment) return;
    spdlog::warn("the store lends free segment {} to its map, which reduces its capacity",
                 *segment);
    deallocate_lent_segment(*segment);
  }
}

void SegmentPool::free_space_for_writes() {
  postpone_reservations();
  is_deallocation_requested_ = true;
  schedule_maintenance();
}

void SegmentPool::restore_lent_segments(const BlockSet& hole_blocks) {
  for (const auto& [begin, end] : hole_blocks.intervals()) {
    for (SegmentIndex segment = geometry_.get_segment(Address(begin.value()));
         geometry_.get_address(segment).value() < end.value(); ++segment) {
      // A crash may have interrupted the deallocation.
      if (segments_.restore_lent_segment(segment)) deallocate_lent_segment(segment);
    }
  }
}

void SegmentPool::deallocate_lent_segment(SegmentIndex segment) {
  device_.try_deallocate(geometry_.get_address(segment), geometry_.segment_blocks, [](IoError) {});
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
  if (segments_.is_growth_unknown() &&
      free_.count_reserved() + prewriting_count_ >= segments_.get_reservation_target())
    segments_.set_growth_state(GrowthState::kUnblocked);
  if (is_reserving_ || retry_timer_.is_running() || device_.is_map_full()) return;
  const uint64_t target_count =
      segments_.get_reservation_target() +
      std::min(count_recent_allocations() / 2, geometry_.get_checkpoint_interval_segments());
  if (free_.count_reserved() + prewriting_count_ >= target_count) return;
  static constexpr std::array kPreference{Backing::kUnknown, Backing::kHole};
  const std::optional<SegmentIndex> segment =
      can_take_segment() ? free_.take_lowest(kPreference) : std::nullopt;
  if (!segment) return segments_.set_growth_state(GrowthState::kUnblocked);
  is_reserving_ = true;
  reserve_range(*segment, take_adjacent_holes(*segment));
}

void SegmentPool::postpone_reservations() {
  retry_timer_.start(kRetryDelay, [this] { schedule_maintenance(); });
}

// Returns the end of a range that lasts for at least 1/8 s.
SegmentIndex SegmentPool::take_adjacent_holes(SegmentIndex begin) {
  static constexpr std::array kHoles{Backing::kHole};
  const uint64_t max_count = std::min(count_recent_allocations() / 8, kMaxReservationSegments);
  SegmentIndex end = begin + 1;
  for (; end - begin < max_count && !segments_.is_growth_blocked() &&
         !segments_.is_free_space_below(SpaceLevel::kSharedExtentSegment);
       ++end) {
    const std::optional<SegmentIndex> segment = free_.take_lowest(kHoles);
    if (segment == end) continue;
    if (segment) free_.add(*segment, Backing::kHole);
    break;
  }
  return end;
}

void SegmentPool::reserve_range(SegmentIndex begin, SegmentIndex end) {
  const Address address = geometry_.get_address(begin);
  const uint64_t block_count = geometry_.get_address(end) - address;
  device_.allocate(address, block_count, [=, this](IoError error) {
    if (error != IoError::kNoSpace) {
      if (segments_.is_growth_blocked()) segments_.set_growth_state(GrowthState::kUnknown);
      return finish_reservation(begin, end, Backing::kAllocated);
    }
    segments_.set_growth_state(GrowthState::kBlocked);
    if (end == begin + 1) postpone_reservations();
    device_.try_deallocate(address, block_count,
                           [=, this](IoError) { finish_reservation(begin, end, Backing::kHole); });
  });
}

void SegmentPool::finish_reservation(SegmentIndex begin, SegmentIndex end, Backing backing) {
  for (SegmentIndex segment = begin; segment < end; ++segment) free_.add(segment, backing);
  is_reserving_ = false;
  schedule_maintenance();
}

void SegmentPool::run_maintenance() {
  // A blocked log cannot advance to the segments that are reserved for it.
  const uint64_t min_retained_count = device_.has_blocked_synced_write() ? 0 : kLogReserveSegments;
  // Checkpoints free segments in bursts, which a busy log consumes before the next one.
  const uint64_t retained_count =
      std::exchange(is_deallocation_requested_, false)
          ? min_retained_count
          : segments_.get_reservation_target() + count_recent_allocations();
  const bool has_unwritten = free_.count_backed(Backing::kAllocated) > 0;
  if (can_take_segment()) {
    if (free_.count_reserved() > retained_count) {
      return deallocate_slices(
          free_.take_highest(has_unwritten ? Backing::kAllocated : Backing::kWritten), 0);
    }
    if (has_unwritten && free_.count_backed(Backing::kWritten) < segments_.get_reservation_target())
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
      std::min(kDeallocationSliceBlocks, geometry_.segment_blocks - offset_blocks);
  device_.try_deallocate(geometry_.get_address(segment, offset_blocks), block_count,
                         [this, segment, end = offset_blocks + block_count](IoError) {
                           pause_timer_.start(kPause,
                                              [=, this] { deallocate_slices(segment, end); });
                         });
}

void SegmentPool::finish_operation(SegmentIndex segment, Backing backing) {
  free_.add(segment, backing);
  prewriting_count_ = 0;
  is_busy_ = false;
  schedule_maintenance();
}

}  // namespace remora::store
