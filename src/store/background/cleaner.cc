#include "store/background/cleaner.h"

#include <algorithm>
#include <cmath>

namespace remora::store {
namespace {

constexpr uint64_t kMaxRelocatorCount = 4;
// Between a relocator's reads and writes, at the lowest pressure and at the highest.
constexpr Duration kLongestPause = 2ms;
constexpr Duration kShortestPause = 20us;
constexpr double kMaxRequestsPerStep = 8;
constexpr Duration kUnreadableRetryDelay = 5s;

}  // namespace

Cleaner::Cleaner(const LiveBlockScan::Context& context, SegmentTable& segments,
                 CheckpointTrigger& trigger, ExtentWriter& writer)
    : device_(context.device),
      geometry_(context.geometry),
      segments_(segments),
      trigger_(trigger),
      writer_(writer),
      retry_timer_(context.device.get_loop()) {
  for (uint64_t index = 0; index < kMaxRelocatorCount; ++index) {
    relocators_.emplace_back(context, segments, writer);
  }
}

void Cleaner::schedule_cleaning() {
  if (std::exchange(is_scheduled_, true)) return;
  device_.defer([this] {
    is_scheduled_ = false;
    if (!device_.is_failed()) start_relocators();
  });
}

double Cleaner::get_pressure() const {
  const double space_pressure =
      segments_.get_position_between(SpaceLevel::kBackgroundCleaning, SpaceLevel::kUrgentCleaning);
  if (!geometry_.is_thin) return space_pressure;
  if (segments_.is_file_system_full()) return std::max(space_pressure, 1.0);
  const auto live_blocks = static_cast<double>(segments_.get_live_blocks());
  const double start_blocks = (live_blocks * 3 / 4) + (2.0 * geometry_.segment_blocks);
  const double range_blocks = (live_blocks / 4) + geometry_.checkpoint_interval_blocks;
  return std::max(space_pressure, (segments_.get_garbage_blocks() - start_blocks) / range_blocks);
}

// A relocator may need one segment before a checkpoint frees its victim, and the log another. Using
// the reserve makes appends fail, so it is used only if nothing else is about to free a segment.
bool Cleaner::has_space_for_relocator() const {
  // Its destination could be a hole, or a replica's own segment, which ENOSPC would close.
  if (segments_.is_growth_unknown()) return false;
  const bool is_only_source = busy_count_ == 0 && !segments_.has_cleaned_segments();
  if (segments_.needs_cleaning_in_place())
    return is_only_source && writer_.count_remaining_blocks(ExtentWriter::kSharedStream) > 0;
  const uint64_t free_count =
      segments_.is_growth_blocked() ? segments_.get_reserved_count() : segments_.get_free_count();
  return segments_.has_space_for_cleaning() &&
         (is_only_source || free_count > kDataReserveSegments + (2 * (busy_count_ + 1)));
}

LiveBlockScan::Pace Cleaner::choose_pace() const {
  const double pressure = get_pressure();
  const auto pause = kLongestPause *
                     std::pow(1.0 * kShortestPause / kLongestPause, std::clamp(pressure, 0.0, 1.0));
  const double request_count =
      std::clamp((pressure - 0.5) * kMaxRequestsPerStep + 1, 1.0, kMaxRequestsPerStep);
  return {std::chrono::round<Duration>(pause), static_cast<uint64_t>(request_count)};
}

void Cleaner::start_relocators() {
  writer_.close_segments_if_space_is_low();
  // Bounds the moves that wait for a checkpoint.
  if (segments_.get_round_segment_count() >
      std::max(2 * geometry_.get_cleaning_round_segments(),
               geometry_.max_delta_work / geometry_.segment_blocks))
    return;
  for (SegmentRelocator& relocator : relocators_) {
    if (relocator.is_busy()) continue;
    const double pressure = std::min(get_pressure(), 1.0);
    // Pauses alone cannot make one relocator faster than the device's latency allows.
    if (!has_space_for_relocator() || pressure * kMaxRelocatorCount <= busy_count_) return;
    const std::optional<SegmentIndex> victim = segments_.choose_victim();
    if (!victim) return;
    set_busy_count(busy_count_ + 1);
    relocator.start(*victim, choose_pace(), [this, segment = *victim](bool has_unreadable_blocks) {
      if (has_unreadable_blocks) postpone_segment(segment);
      handle_cleaned_segment();
    });
  }
}

// With its few remaining blocks, the segment would otherwise be the next victim every time.
void Cleaner::postpone_segment(SegmentIndex segment) {
  postponed_segments_.push_back(segment);
  if (retry_timer_.is_running()) return;
  retry_timer_.start(kUnreadableRetryDelay, [this] {
    for (const SegmentIndex index : std::exchange(postponed_segments_, {}))
      segments_.release(index);
    trigger_.note_reclaimable_space();
  });
}

void Cleaner::set_busy_count(uint64_t busy_count) {
  busy_count_ = busy_count;
  device_.get_background_queue().set_extra_window(busy_count * choose_pace().requests_per_step *
                                                  kMaxTransferBlocks * kBlockBytes);
}

void Cleaner::handle_cleaned_segment() {
  set_busy_count(busy_count_ - 1);
  device_.get_activity().cleaned_bytes += geometry_.segment_blocks * kBlockBytes;
  // Otherwise the space is not needed before the cleaning round is complete.
  geometry_.is_thin ? trigger_.note_reclaimable_space() : trigger_.note_mutation();
  if (segments_.needs_checkpoint()) trigger_.request_checkpoint();
  schedule_cleaning();
}

}  // namespace remora::store
