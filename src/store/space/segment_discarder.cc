#include "store/space/segment_discarder.h"

#include <algorithm>

namespace remora::store {
namespace {

constexpr Duration kMinPause = 1ms;
// Bounds the pause after a device has hung.
constexpr Duration kMaxPause = 1min;

}  // namespace

void SegmentDiscarder::schedule_discards() {
  if (!geometry_.discards_free_segments || std::exchange(is_busy_, true)) return;
  timer_.start(kMinPause, [this] { discard_next_segment(); });
}

// The segment is not free during its discard, which could otherwise overtake a write.
void SegmentDiscarder::discard_next_segment() {
  const std::optional<SegmentIndex> segment = segments_.take_surplus_segment();
  is_busy_ = segment.has_value();
  if (!segment) return;
  const Instant start_time = device_.get_loop().get_time();
  device_.discard(
      geometry_.get_address(*segment), geometry_.segment_blocks,
      [this, start_time, index = *segment](IoError error) {
        segments_.get_free_segments().add(index, Backing::kHole);
        // The disk has logged it. Discards then stop until the store reopens.
        if (error != IoError::kNone) return;
        const Duration pause = device_.get_background_queue().has_active_guests()
                                   ? (device_.get_loop().get_time() - start_time) * kPauseFactor
                                   : kMinPause;
        timer_.start(std::clamp(pause, kMinPause, kMaxPause), [this] { discard_next_segment(); });
      });
}

}  // namespace remora::store
