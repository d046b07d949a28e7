#include "placement/state/reachability_tracker.h"

namespace remora::placement {
namespace {

constexpr int kMinHostCount = 16;
constexpr Duration kSettleTime = 1s;
// Hosts that keep flapping must not stop planning.
constexpr Duration kMaxSettleTime = 15s;

}  // namespace

void ReachabilityTracker::record_change(bool is_unreachable, Instant now) {
  unreachable_host_count_ += is_unreachable ? 1 : -1;
  if (unreachable_host_count_ < kMinHostCount) return;
  if (!last_change_time_ || now - *last_change_time_ >= kSettleTime) first_change_time_ = now;
  last_change_time_ = now;
}

bool ReachabilityTracker::is_changing(Instant now) const {
  return last_change_time_ && now - *last_change_time_ < kSettleTime &&
         now - first_change_time_ < kMaxSettleTime;
}

}  // namespace remora::placement
