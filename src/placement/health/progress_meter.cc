#include "placement/health/progress_meter.h"

#include <algorithm>

namespace remora::placement {

void ProgressMeter::add_sample(
    Instant time, RemainingCopies remaining,
    absl::FunctionRef<bool(VolumeId, const RemainingCopy&)> is_finished) {
  uint64_t added_bytes = 0;
  for (const auto& [volume, previous] : last_remaining_) {
    const auto found = remaining.find(volume);
    if (found == remaining.end()) {
      added_bytes += is_finished(volume, previous) ? previous.bytes : 0;
    } else if (const RemainingCopy& current = found->second;
               current.bytes == 0 || current.filled_bytes != previous.filled_bytes) {
      // Without a fill, a decrease comes from the guest's discards or from the hosts' estimates.
      added_bytes += previous.bytes - std::min(previous.bytes, current.bytes);
    }
  }
  const uint64_t copied_bytes = (samples_.empty() ? 0 : samples_.back().copied_bytes) + added_bytes;
  if (added_bytes != 0) blocked_time_ = time + kBlockedTimeout;
  if (time >= blocked_time_ || last_remaining_.empty()) samples_.clear();
  last_remaining_ = std::move(remaining);
  samples_.push_back({time, copied_bytes});
  while (samples_.front().time < time - kWindow) samples_.pop_front();
}

proto::Progress ProgressMeter::make_progress(const RemainingCopies& remaining) const {
  uint64_t remaining_bytes = 0;
  for (const auto& [volume, copy] : remaining) remaining_bytes += copy.bytes;
  proto::Progress progress;
  progress.set_remaining_volume_count(remaining.size());
  progress.set_remaining_bytes(remaining_bytes);
  if (remaining.empty() || samples_.empty()) return progress;
  const uint64_t elapsed_ms = (samples_.back().time - samples_.front().time) / 1ms;
  const uint64_t copied_bytes = samples_.back().copied_bytes - samples_.front().copied_bytes;
  const uint64_t rate = copied_bytes * 1000 / std::max<uint64_t>(elapsed_ms, 1);
  progress.set_bytes_per_second(rate);
  if (rate != 0) progress.set_remaining_seconds((remaining_bytes + rate - 1) / rate);
  return progress;
}

}  // namespace remora::placement
