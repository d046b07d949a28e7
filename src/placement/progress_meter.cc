#include "placement/progress_meter.h"

#include <algorithm>

namespace remora::placement {

void ProgressMeter::add_sample(Instant time, RemainingBytes remaining) {
  // An idle period is not part of the next copy's rate.
  if (last_remaining_.empty()) samples_.clear();
  uint64_t copied_bytes = samples_.empty() ? 0 : samples_.back().copied_bytes;
  for (const auto& [volume, previous_bytes] : last_remaining_) {
    const auto found = remaining.find(volume);
    copied_bytes +=
        previous_bytes - std::min(previous_bytes, found == remaining.end() ? 0 : found->second);
  }
  last_remaining_ = std::move(remaining);
  samples_.push_back({time, copied_bytes});
  while (samples_.front().time < time - kWindow) samples_.pop_front();
}

proto::Progress ProgressMeter::make_progress(const RemainingBytes& remaining) const {
  uint64_t remaining_bytes = 0;
  for (const auto& [volume, bytes] : remaining) remaining_bytes += bytes;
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
