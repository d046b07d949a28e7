#include "replication/member/congestion_controller.h"

#include <algorithm>
#include <cmath>

#include "store/contract/record.h"

namespace remora {
namespace {

constexpr Duration kToleratedDelay = 500us;
constexpr Duration kToleratedDelayAtMinRate = 2ms;
// A slice passes four threads that may wait for a core, so on busy hosts most slices are delayed.
// Only a standing queue delays this many in a row, for kMinCongestedDuration.
constexpr int kCongestedSliceCount = 8;
constexpr Duration kMinCongestedDuration = 15ms;
constexpr Duration kMaxCongestedDuration = 50ms;  // Fewer slices suffice after this time.
constexpr Duration kBasePeriod = 30s;

constexpr double kLogIncreasePerSecond = 3;
constexpr double kSlowStartLogIncreasePerSecond = 100;
constexpr Duration kMaxIncreaseInterval = 5ms;
constexpr Duration kIdleDelay = 1s;
// A decrease sets the rate this far below the delivered one, so that the queue empties.
constexpr double kDecreaseFactor = 0.85;
// Of the minimum rate. CopyRateController applies a higher bound.
constexpr double kLowestRateFraction = 1.0 / 16;

}  // namespace

Duration CongestionController::Path::measure_queueing_delay(Duration transit_time, Instant now) {
  if (now >= period_end_time) {
    previous_min_transit_time = std::exchange(min_transit_time, Duration::max());
    period_end_time = now + kBasePeriod;
  }
  min_transit_time = std::min(min_transit_time, transit_time);
  return transit_time - std::min(min_transit_time, previous_min_transit_time);
}

double CongestionController::get_bytes_per_second(Instant now) const {
  return now > last_slice_time_ + kIdleDelay ? min_bytes_per_second_ : bytes_per_second_;
}

void CongestionController::increase_rate(Duration interval) {
  const double log_factor =
      convert_to_seconds(interval) *
      (is_slow_start_ ? kSlowStartLogIncreasePerSecond : kLogIncreasePerSecond);
  bytes_per_second_ = std::min(bytes_per_second_ * std::exp(log_factor), max_bytes_per_second_);
}

void CongestionController::record_slice(const std::string& source_host, const Slice& slice,
                                        Instant now) {
  received_bytes_ += slice.size_bytes;
  is_slow_start_ |= now > last_slice_time_ + kIdleDelay;
  bytes_per_second_ = get_bytes_per_second(now);
  const Duration interval =
      now - std::max(std::exchange(last_slice_time_, now), now - kMaxIncreaseInterval);
  // A smaller slice has a shorter transit time. The clocks' rates may differ by a tenth, which
  // matters after a long wait at the source.
  const Duration transit_time = now - slice.request_time - slice.source_duration;
  if (slice.size_bytes < kMaxTransferBlocks * kBlockBytes ||
      transit_time < slice.source_duration / 10) {
    return increase_rate(interval);
  }
  Path& path = paths_[source_host];
  if (path.measure_queueing_delay(transit_time, now) <=
      (bytes_per_second_ > min_bytes_per_second_ ? kToleratedDelay : kToleratedDelayAtMinRate)) {
    path.delayed_run.reset();
    return increase_rate(interval);
  }
  if (!path.delayed_run) path.delayed_run = {.start_time = now, .start_bytes = received_bytes_};
  DelayedRun& run = *path.delayed_run;
  if (slice.request_time < last_decrease_time_) return;
  // One stall delays all slices that were requested before its end.
  if (slice.request_time < run.start_time) return is_slow_start_ ? void() : increase_rate(interval);
  const Duration duration = now - run.start_time;
  if (++run.slice_count < kCongestedSliceCount && duration < kMaxCongestedDuration) return;
  if (duration < kMinCongestedDuration) return;
  const double delivered_rate =
      static_cast<double>(received_bytes_ - run.start_bytes) / convert_to_seconds(duration);
  bytes_per_second_ = std::max(kDecreaseFactor * std::min(delivered_rate, bytes_per_second_),
                               kLowestRateFraction * min_bytes_per_second_);
  is_slow_start_ = false;
  last_decrease_time_ = now;
  run = {.start_time = now, .start_bytes = received_bytes_};
}

}  // namespace remora
