#include "placement/state/reachability_tracker.h"

namespace remora::placement {
namespace {

constexpr int kMinHostCount = 16;
constexpr Duration kDebounceTime = 1s;
// Hosts that keep flapping must not stop planning.
constexpr Duration kMaxDebounceTime = 15s;

}  // namespace

void ReachabilityTracker::record_change(bool is_unreachable, Instant now) {
  unreachable_host_count_ += is_unreachable ? 1 : -1;
  if (unreachable_host_count_ < kMinHostCount) return;
  if (!last_change_time_ || now - *last_change_time_ >= kDebounceTime) first_change_time_ = now;
  last_change_time_ = now;
}

bool ReachabilityTracker::is_changing(Instant now) const {
  return last_change_time_ && now - *last_change_time_ < kDebounceTime &&
         now - first_change_time_ < kMaxDebounceTime;
}

}  // namespace remora::placement
