#include "placement/state/silence_tracker.h"

namespace remora::placement {
namespace {

constexpr int kMassSilenceHostCount = 16;
constexpr Duration kSettleTime = 1s;
// Hosts that keep flapping must not stop planning.
constexpr Duration kMaxSettleTime = 15s;

}  // namespace

void SilenceTracker::record_change(bool is_silent, Instant now) {
  silent_host_count_ += is_silent ? 1 : -1;
  if (silent_host_count_ < kMassSilenceHostCount) return;
  if (!last_change_time_ || now - *last_change_time_ >= kSettleTime) first_change_time_ = now;
  last_change_time_ = now;
}

bool SilenceTracker::is_changing(Instant now) const {
  return last_change_time_ && now - *last_change_time_ < kSettleTime &&
         now - first_change_time_ < kMaxSettleTime;
}

}  // namespace remora::placement
