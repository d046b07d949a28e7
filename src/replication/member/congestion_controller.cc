#include "replication/member/congestion_controller.h"

#include <algorithm>
#include <cmath>

#include "store/contract/record.h"

namespace remora {
namespace {

// Up to the minimum rate a longer queue is tolerated.
constexpr Duration kToleratedDelay = 500us;
constexpr Duration kToleratedDelayAtMinRate = 2ms;
// TCP delivers in order, so at a high rate a slice waits for the slowest of many packets.
constexpr int kJitterFactor = 3;
// A slice passes four threads that may wait for a core, so on busy hosts most slices are delayed.
// Only a standing queue delays this many in a row, for kMinCongestedDuration.
constexpr int kCongestedSliceCount = 8;
constexpr Duration kMinCongestedDuration = 15ms;
constexpr Duration kMaxCongestedDuration = 50ms;  // Fewer slices suffice after this time.
constexpr int kStepFactor = 2;                    // The stalls of several threads add up.
constexpr Duration kMaxStep = 20ms;
constexpr Duration kStepTimeConstant = 500ms;
constexpr Duration kBasePeriod = 30s;
constexpr uint64_t kMinMeasuredBytes = kMaxTransferBlocks * kBlockBytes;

constexpr double kLogIncreasePerSecond = 1.7;
constexpr double kSlowStartLogIncreasePerSecond = 100;
constexpr double kMaxLogIncrease = 0.5;  // For one slice.
constexpr Duration kMaxIncreaseInterval = 20ms;
constexpr Duration kIdleDelay = 1s;
// A decrease sets the rate this far below the delivered one, so that the queue empties.
constexpr double kDecreaseFactor = 0.85;
// Of the recent mean rate. A lower delivered rate is the result of a stall.
constexpr double kMinDeliveredFraction = 0.75;
// Of the minimum rate. CopyRateController applies a higher bound.
constexpr double kLowestRateFraction = 1.0 / 16;

}  // namespace

Duration CongestionController::Path::measure_delay(Duration transit_time, Instant now) {
  if (now >= period_end_time) {
    previous_min_transit_time = std::exchange(min_transit_time, Duration::max());
    period_end_time = now + kBasePeriod;
  }
  min_transit_time = std::min(min_transit_time, transit_time);
  return transit_time - std::min(min_transit_time, previous_min_transit_time);
}

// Whatever the delay, the rate falls only slowly below the proven one. So a burst of delays that
// has another cause costs at most half of the rate.
double CongestionController::get_bytes_per_second(Instant now) const {
  return now > last_slice_time_ + kIdleDelay
             ? static_cast<double>(controller_.get_rates().min_bytes_per_second)
             : std::max(bytes_per_second_, controller_.get_proven_bytes_per_second());
}

// Other hosts' guests tolerate about as much as this host's.
Duration CongestionController::get_tolerated_delay() const {
  const bool is_above_min_rate =
      bytes_per_second_ > static_cast<double>(controller_.get_rates().min_bytes_per_second);
  return std::max({is_above_min_rate ? kToleratedDelay : kToleratedDelayAtMinRate,
                   controller_.get_tolerated_commit_delay(), kJitterFactor * jitter_.get_level()});
}

// Decreases for delays that turn out to be jitter are undone by another slow start.
void CongestionController::record_jitter(Duration delay) {
  const Duration tolerated_delay = get_tolerated_delay();
  jitter_.add_sample(delay);
  if (get_tolerated_delay() > 2 * tolerated_delay) last_decrease_time_.reset();
}

void CongestionController::record_step(Duration step, Instant now) {
  const double age_seconds = convert_to_seconds(now - std::exchange(step_time_, now));
  max_step_ *= std::exp(-age_seconds / convert_to_seconds(kStepTimeConstant));
  max_step_ = std::max<std::chrono::duration<double>>(max_step_, std::min(step, kMaxStep));
}

void CongestionController::increase_rate(Duration interval) {
  const double log_factor =
      convert_to_seconds(interval) *
      (last_decrease_time_ ? kLogIncreasePerSecond : kSlowStartLogIncreasePerSecond);
  bytes_per_second_ = std::min(bytes_per_second_ * std::exp(std::min(log_factor, kMaxLogIncrease)),
                               static_cast<double>(controller_.get_rates().max_bytes_per_second));
}

void CongestionController::record_slice(const std::string& source_host, const Slice& slice,
                                        Instant now) {
  received_bytes_ += slice.size_bytes;
  const bool was_idle = now > last_slice_time_ + kIdleDelay;
  if (was_idle) {
    last_decrease_time_.reset();
    std::erase_if(
        paths_, [&](const auto& path) { return now > path.second.period_end_time + kBasePeriod; });
  }
  bytes_per_second_ = get_bytes_per_second(now);
  const Instant previous_slice_time = std::exchange(last_slice_time_, now);
  const Duration interval = now - std::max(previous_slice_time, now - kMaxIncreaseInterval);
  // A smaller slice has a shorter transit time. The clocks' rates may differ by a tenth, which
  // matters after a long wait at the source.
  const Duration transit_time = now - slice.request_time - slice.source_duration;
  if (slice.size_bytes < kMinMeasuredBytes || transit_time < slice.source_duration / 10) {
    return increase_rate(interval);
  }
  controller_.record_transit_time(transit_time);
  Path& path = paths_[source_host];
  const Duration delay = path.measure_delay(transit_time, now);
  record_step(transit_time - std::exchange(path.last_transit_time, transit_time), now);
  // The network has emptied if the last slice from before the pause has arrived in it.
  const Instant pause_end_time = controller_.get_last_pause_end_time();
  if (!was_idle && previous_slice_time < pause_end_time && pause_end_time <= slice.request_time)
    record_jitter(delay);
  // The lowest transit time may be that of a smaller slice.
  const std::chrono::duration<double> size_delay(
      static_cast<double>(slice.size_bytes - kMinMeasuredBytes) / bytes_per_second_);
  if (delay <= get_tolerated_delay() + size_delay || delay <= kStepFactor * max_step_) {
    path.delayed_run.reset();
    return increase_rate(interval);
  }
  if (!path.delayed_run) path.delayed_run = {.start_time = now, .start_bytes = received_bytes_};
  DelayedRun& run = *path.delayed_run;
  if (slice.request_time < last_decrease_time_) return;
  // One stall delays all slices that were requested before its end.
  if (slice.request_time < run.start_time)
    return last_decrease_time_ ? increase_rate(interval) : void();
  const Duration duration = now - run.start_time;
  if (++run.slice_count < kCongestedSliceCount && duration < kMaxCongestedDuration) return;
  if (duration < kMinCongestedDuration) return;
  const double delivered_rate =
      static_cast<double>(received_bytes_ - run.start_bytes) / convert_to_seconds(duration);
  bytes_per_second_ = std::max(
      kDecreaseFactor *
          std::min(std::max(delivered_rate,
                            kMinDeliveredFraction * controller_.get_achieved_bytes_per_second()),
                   bytes_per_second_),
      kLowestRateFraction * static_cast<double>(controller_.get_rates().min_bytes_per_second));
  last_decrease_time_ = now;
  run = {.start_time = now, .start_bytes = received_bytes_};
}

}  // namespace remora
