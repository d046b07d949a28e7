#include "replication/member/copy_rate_controller.h"

#include <algorithm>
#include <cmath>

namespace remora {
namespace {

constexpr Duration kWindowDuration = 5ms;
// After this long without a guest's request, copies get the whole device.
constexpr Duration kIdleDelay = 250ms;
// After each late request of a standing queue.
constexpr Duration kBackoffDuration = 1ms;

// On a fast device, a quarter of the p99 is less than one slice takes.
constexpr LatencySignal::Tolerance kWriteTolerance{1.25, 300us};
// A read of flash waits for the program of a page, whatever the rate of the writes.
constexpr LatencySignal::Tolerance kReadTolerance{1.25, 600us};
// For repairs, and for other copies up to the minimum rate.
constexpr LatencySignal::Tolerance kUrgentTolerance{1.4, 1ms};
// The guaranteed rate is the minimum rate divided by this.
constexpr uint64_t kGuaranteedRateDivisor = 8;
constexpr uint64_t kGuaranteedRepairRateDivisor = 4;

// A pause first lets the queues empty, for a multiple of the reference p99. Without guests, that
// still shows the CongestionController the transit time of an idle network.
constexpr Duration kPauseInterval = 500ms;
constexpr int kSettlingFactor = 4;
constexpr Duration kMinSettlingDuration = 5ms;
constexpr Duration kMaxSettlingDuration = 100ms;
constexpr Duration kReferenceDuration = 25ms;

constexpr double kAchievedRateWeight = 0.25;
// A limit far above what the device or network delivers would only fill their queues, and would
// need many windows to take effect when guests slow down.
constexpr double kMaxLimitPerAchievedRate = 2;
// Copies count as reaching a rate that is at most this much above theirs.
constexpr double kReachedRateFactor = 1.5;

}  // namespace

CopyRateController::CopyRateController(EventLoop& loop, CopyRates rates)
    : loop_(loop), rates_(rates) {
  for (Signal& signal : signals_) signal.bytes_per_second = rates.max_bytes_per_second;
}

void CopyRateController::record_latency(Signal& signal, Instant start_time) {
  const Instant now = loop_.get_time();
  last_request_time_ = now;
  advance_window(now);
  signal.latency.record_latency(now - start_time, is_reference_window_);
  if (signal.latency.has_standing_queue()) backoff_end_time_ = now + kBackoffDuration;
}

void CopyRateController::record_copy(uint64_t size_bytes, bool is_repair) {
  last_copy_time_ = loop_.get_time();
  if (is_repair) last_repair_time_ = last_copy_time_;
  unmeasured_bytes_ += size_bytes;
}

double CopyRateController::get_bytes_per_second() {
  advance_window(loop_.get_time());
  return get_last_bytes_per_second();
}

uint64_t CopyRateController::get_backoff_bytes_per_second(bool is_repair) const {
  return get_last_bytes_per_second() >= static_cast<double>(rates_.min_bytes_per_second)
             ? rates_.min_bytes_per_second
             : get_guaranteed_bytes_per_second(is_repair);
}

uint64_t CopyRateController::get_guaranteed_bytes_per_second(bool is_repair) const {
  if (is_rate_fixed()) return rates_.max_bytes_per_second;
  return std::max<uint64_t>(rates_.min_bytes_per_second /
                                (is_repair ? kGuaranteedRepairRateDivisor : kGuaranteedRateDivisor),
                            1);
}

bool CopyRateController::has_guests(Instant now) const {
  return now <= last_request_time_ + kIdleDelay;
}

const CopyRateController::Signal& CopyRateController::get_slowest_signal() const {
  return *std::ranges::min_element(signals_, {}, &Signal::bytes_per_second);
}

CopyRateController::Bottleneck CopyRateController::get_bottleneck() const {
  const double reachable_rate = kReachedRateFactor * achieved_bytes_per_second_;
  if (limit_ && static_cast<double>(*limit_) <= reachable_rate) return Bottleneck::kLimit;
  const Signal& slowest = get_slowest_signal();
  if (slowest.bytes_per_second > reachable_rate) return Bottleneck::kTransfer;
  if (slowest.bytes_per_second >= static_cast<double>(rates_.max_bytes_per_second))
    return Bottleneck::kMaxRate;
  return &slowest == &signals_[kCommits] ? Bottleneck::kCommitLatency : Bottleneck::kDeviceLatency;
}

LatencySignal::Tolerance CopyRateController::get_tolerance(const Signal& signal,
                                                           Instant now) const {
  if (signal.bytes_per_second <= static_cast<double>(rates_.min_bytes_per_second) ||
      now <= last_repair_time_ + kIdleDelay) {
    return kUrgentTolerance;
  }
  return &signal == &signals_[kReads] ? kReadTolerance : kWriteTolerance;
}

void CopyRateController::advance_window(Instant now) {
  if (now < window_end_time_) return;
  // At a low rate most windows have no slice.
  if (!is_window_paused_) unmeasured_duration_ += now - window_start_time_;
  if (unmeasured_bytes_ > 0 && unmeasured_duration_ >= kWindowDuration / 2) {
    const double rate = static_cast<double>(std::exchange(unmeasured_bytes_, 0)) /
                        convert_to_seconds(std::exchange(unmeasured_duration_, {}));
    achieved_bytes_per_second_ = std::lerp(achieved_bytes_per_second_, rate, kAchievedRateWeight);
  }
  window_start_time_ = now;
  window_end_time_ =
      now + (kWindowDuration - loop_.get_wall_time().time_since_epoch() % kWindowDuration);
  if (is_rate_fixed()) return;
  const bool is_copying = now <= last_copy_time_ + kIdleDelay;
  const bool needs_reference =
      std::ranges::any_of(signals_, &LatencySignal::needs_reference, &Signal::latency);
  update_rates(is_copying, now);
  if (is_copying && now >= resume_time_) schedule_pause(needs_reference, now);
  // A pause ends with a window, but the two clocks are not read at the same instant.
  const Duration remaining_pause = resume_time_ - window_end_time_ + kWindowDuration / 2;
  is_window_paused_ = remaining_pause > 0s;
  is_reference_window_ = !is_copying || (is_window_paused_ && remaining_pause < kReferenceDuration);
}

void CopyRateController::update_rates(bool is_copying, Instant now) {
  const auto min_rate = static_cast<double>(rates_.min_bytes_per_second);
  const auto max_rate = static_cast<double>(rates_.max_bytes_per_second);
  const double highest_rate =
      std::clamp(kMaxLimitPerAchievedRate * achieved_bytes_per_second_, min_rate, max_rate);
  for (Signal& signal : signals_) {
    const double log_factor = signal.latency.finish_window(is_reference_window_);
    if (!has_guests(now)) {
      signal.bytes_per_second = max_rate;
    } else if (!is_copying) {
      signal.bytes_per_second = min_rate;  // Copies that begin under load begin slowly.
    } else if (!is_window_paused_) {
      // Only kUrgentTolerance takes the rate below the minimum.
      const double lowest_rate = signal.bytes_per_second > min_rate
                                     ? min_rate
                                     : get_guaranteed_bytes_per_second(/*is_repair=*/false);
      signal.bytes_per_second =
          std::clamp(signal.bytes_per_second * std::exp(log_factor), lowest_rate, highest_rate);
    }
    signal.latency.start_window(get_tolerance(signal, now));
  }
}

void CopyRateController::schedule_pause(bool needs_reference, Instant now) {
  Duration settling_duration = kMinSettlingDuration;
  for (const Signal& signal : signals_) {
    settling_duration = std::clamp(kSettlingFactor * signal.latency.get_reference_p99(),
                                   settling_duration, kMaxSettlingDuration);
  }
  const Duration pause_duration = settling_duration + (has_guests(now) ? kReferenceDuration : 0s);
  const Duration remaining_interval =
      kPauseInterval - loop_.get_wall_time().time_since_epoch() % kPauseInterval;
  if (remaining_interval <= pause_duration) {
    resume_time_ = now + remaining_interval;
  } else if (needs_reference && now >= resume_time_ + kIdleDelay) {
    resume_time_ = now + pause_duration;
  }
}

}  // namespace remora
