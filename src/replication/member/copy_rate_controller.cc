#include "replication/member/copy_rate_controller.h"

#include <algorithm>
#include <cmath>

namespace remora {
namespace {

// After each late request of a standing queue.
constexpr Duration kMinBackoffDuration = 1ms;
// After this long without a slice, the next copy begins anew.
constexpr Duration kCopyIdleDelay = 1s;

// A request is late above the highest of `slowdown` times the reference, the reference plus
// `min_delay`, and `min_latency`.
struct Tolerance {
  double slowdown = 1;
  Duration min_delay{};
  Duration min_latency{};
};
constexpr Tolerance kCommitTolerance{.slowdown = 1.25, .min_latency = 300us};
// A store's latency is only a part of the guest's, and a quarter of it is less than a slice takes.
constexpr Tolerance kAppendTolerance{.slowdown = 1.25, .min_delay = 200us};
// A read of flash waits for the program of a page, whatever the rate of the writes.
constexpr Tolerance kReadTolerance{.slowdown = 1.25, .min_delay = 500us};
// For repairs, and for other copies up to the minimum rate.
constexpr Tolerance kUrgentTolerance{.slowdown = 1.35, .min_latency = 1ms};
// The guaranteed rate is the minimum rate divided by this.
constexpr double kGuaranteedRateDivisor = 8;
constexpr double kGuaranteedRepairRateDivisor = 4;

// A window lasts half of the highest reference, so that one stall spans few windows. A pause first
// lets the queues empty, for a multiple of that reference or of the transit time.
constexpr Duration kMaxWindowDuration = 25ms;
constexpr int kSettlingFactor = 4;
constexpr int kTransitSettlingFactor = 2;
constexpr Duration kMinSettlingDurationWithGuests = 15ms;
constexpr double kTransitTimeWeight = 0.1;
constexpr int kMinIntervalPerPause = 4;
// The stores that share a bottleneck should choose the same interval, so there are few.
constexpr Duration kPauseIntervalWithGuests = 2 * CopyRateController::kPauseInterval;
constexpr Duration kPauseIntervalWithSlowGuests = 8 * CopyRateController::kPauseInterval;
// A store that is not copying takes this many samples without waiting for pauses.
constexpr size_t kInitialSampleCount = 4;

constexpr double kAchievedRateWeight = 0.1;
// Time constants of the sustained rate's average, and of the proven rate's decay.
constexpr double kSustainedRateSeconds = 0.3;
constexpr double kProvenRateSeconds = 3;
constexpr double kProvenRateFraction = 0.5;  // Of the sustained rate.
constexpr double kRecoveryFactor = 8;        // Of an increase below the proven rate.
// A limit far above what the device or network delivers would only fill their queues, and would
// need many windows to take effect when guests slow down.
constexpr double kMaxLimitPerAchievedRate = 2;
// A higher limit falls by this factor in each window, so that a stall lowers it little.
constexpr double kUnusedLimitDecay = 0.99;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(factor * duration);
}

Duration get_late_threshold(Duration reference, const Tolerance& tolerance) {
  return std::max({scale_duration(reference, tolerance.slowdown), reference + tolerance.min_delay,
                   tolerance.min_latency});
}

}  // namespace

CopyRateController::CopyRateController(EventLoop& loop, CopyRates rates)
    : loop_(loop), rates_(rates) {
  for (Signal& signal : signals_) signal.bytes_per_second = rates.max_bytes_per_second;
}

void CopyRateController::record_latency(Signal& signal, Instant start_time) {
  const Instant now = loop_.get_time();
  advance_window(now);
  const Duration latency = now - start_time;
  // A request that the pause has not clearly outlasted may have waited behind a backlog of copies.
  const bool follows_copies = is_copying(now) && now - 2 * latency < pause_.start_time;
  const bool was_active = signal.latency.is_active(now);
  signal.latency.record_latency(latency, is_reference_window(signal) && !follows_copies, now);
  if (!was_active) {
    window_end_time_ = now;
    advance_window(now);
  }
  if (signal.latency.has_standing_queue())
    backoff_end_time_ = now + std::max(kMinBackoffDuration, tolerated_commit_delay_);
}

void CopyRateController::record_copy(uint64_t size_bytes, bool is_repair) {
  last_copy_time_ = loop_.get_time();
  if (copy_end_time_ != nullptr && !is_rate_fixed())
    copy_end_time_->store(last_copy_time_ + kCopyIdleDelay, std::memory_order_relaxed);
  if (is_repair) last_repair_time_ = last_copy_time_;
  unmeasured_bytes_ += size_bytes;
}

void CopyRateController::record_transit_time(Duration transit_time) {
  transit_time_ += scale_duration(transit_time - transit_time_, kTransitTimeWeight);
}

double CopyRateController::get_guaranteed_bytes_per_second(bool is_repair) const {
  const double rate =
      is_rate_fixed() ? static_cast<double>(rates_.max_bytes_per_second)
                      : static_cast<double>(rates_.min_bytes_per_second) / (1 - paused_fraction_) /
                            (is_repair ? kGuaranteedRepairRateDivisor : kGuaranteedRateDivisor);
  return std::max(rate, 1.0);
}

bool CopyRateController::has_guests(Instant now) const {
  return std::ranges::any_of(signals_,
                             [&](const Signal& signal) { return signal.latency.is_active(now); });
}

bool CopyRateController::is_copying(Instant now) const {
  return now <= last_copy_time_ + kCopyIdleDelay;
}

Duration CopyRateController::get_tolerated_append_latency(Instant now) const {
  const LatencySignal& appends = signals_[kAppends].latency;
  return appends.is_active(now) && appends.get_late_threshold() != Duration::max()
             ? appends.get_late_threshold()
             : Duration::zero();
}

const CopyRateController::Signal& CopyRateController::get_slowest_signal() const {
  return *std::ranges::min_element(signals_, {}, &Signal::bytes_per_second);
}

CopyRateController::Bottleneck CopyRateController::get_rate_cause() const {
  const Signal& slowest = get_slowest_signal();
  if (slowest.bytes_per_second >= static_cast<double>(rates_.max_bytes_per_second))
    return Bottleneck::kMaxRate;
  return &slowest == &signals_[kCommits] ? Bottleneck::kCommitLatency : Bottleneck::kDeviceLatency;
}

bool CopyRateController::is_reference_window(const Signal& signal) const {
  if (is_rate_fixed()) return false;
  return phase_ == Phase::kReference ||
         (phase_ == Phase::kIdle && signal.latency.get_sample_count() < kInitialSampleCount);
}

void CopyRateController::advance_window(Instant now) {
  if (now < window_end_time_ || is_rate_fixed()) return;
  const double highest_rate = update_achieved_rate(now);
  for (Signal& signal : signals_) update_rate(signal, highest_rate, now);
  update_thresholds(now);
  schedule_window(now);
}

double CopyRateController::update_achieved_rate(Instant now) {
  // At a low rate most windows have no slice.
  if (phase_ == Phase::kCopying) unmeasured_duration_ += now - window_start_time_;
  if (!is_copying(now)) {
    achieved_bytes_per_second_ = sustained_bytes_per_second_ = proven_bytes_per_second_ = 0;
    unmeasured_duration_ = {};
  } else if (unmeasured_bytes_ > 0 && unmeasured_duration_ >= kMinWindowDuration / 2) {
    const double seconds = convert_to_seconds(std::exchange(unmeasured_duration_, {}));
    const double rate = static_cast<double>(std::exchange(unmeasured_bytes_, 0)) / seconds;
    achieved_bytes_per_second_ = std::lerp(achieved_bytes_per_second_, rate, kAchievedRateWeight);
    sustained_bytes_per_second_ =
        std::lerp(rate, sustained_bytes_per_second_, std::exp(-seconds / kSustainedRateSeconds));
    proven_bytes_per_second_ =
        std::max(proven_bytes_per_second_ * std::exp(-seconds / kProvenRateSeconds),
                 kProvenRateFraction * sustained_bytes_per_second_);
  }
  return std::clamp(kMaxLimitPerAchievedRate * achieved_bytes_per_second_,
                    static_cast<double>(rates_.min_bytes_per_second),
                    static_cast<double>(rates_.max_bytes_per_second));
}

void CopyRateController::update_rate(Signal& signal, double highest_rate, Instant now) {
  const auto min_rate = static_cast<double>(rates_.min_bytes_per_second);
  const auto result = signal.latency.finish_window(is_reference_window(signal), now);
  double& rate = signal.bytes_per_second;
  if (!signal.latency.is_active(now)) {
    rate = static_cast<double>(rates_.max_bytes_per_second);
    signal.sampled_bytes_per_second = 0;
  } else if (!is_copying(now)) {
    signal.sampled_bytes_per_second = rate = min_rate;
    signal.latency.restart_slow_start();
  } else if (signal.sampled_bytes_per_second == 0) {
    signal.sampled_bytes_per_second = rate = highest_rate;
    signal.latency.restart_slow_start();
  } else if (result.has_reference_risen) {
    rate = std::max(rate, signal.sampled_bytes_per_second);  // Undoes decreases that did not help.
  } else if (result.has_timely_sample) {
    signal.sampled_bytes_per_second = rate;
  } else if (phase_ == Phase::kCopying && result.log_rate_factor >= 0) {
    // The lateness has ended, so the rate returns quickly to one that was harmless before it.
    const double recovered_rate = std::min(
        rate * std::exp(kRecoveryFactor * result.log_rate_factor), proven_bytes_per_second_);
    rate = std::min(std::max(rate * std::exp(result.log_rate_factor), recovered_rate),
                    std::max(highest_rate, kUnusedLimitDecay * rate));
  } else if (phase_ == Phase::kCopying) {
    // Only kUrgentTolerance takes the rate below the minimum.
    const double lowest_rate = rate > min_rate ? min_rate : min_rate / kGuaranteedRateDivisor;
    rate = std::max(std::min(rate, highest_rate) * std::exp(result.log_rate_factor), lowest_rate);
  }
}

void CopyRateController::update_thresholds(Instant now) {
  const LatencySignal& commits = signals_[kCommits].latency;
  tolerated_commit_delay_ = scale_duration(
      commits.is_active(now) ? commits.get_reference_p99() : 0s, kCommitTolerance.slowdown - 1);
  constexpr std::array kTolerances{kAppendTolerance, kReadTolerance, kCommitTolerance};
  for (size_t index = 0; index < kSignalCount; ++index) {
    Signal& signal = signals_[index];
    const Duration reference = signal.latency.get_reference_p99();
    Duration threshold = std::max(get_late_threshold(reference, kTolerances[index]),
                                  reference + tolerated_commit_delay_);
    if (signal.bytes_per_second <= static_cast<double>(rates_.min_bytes_per_second) ||
        now <= last_repair_time_ + kCopyIdleDelay) {
      threshold = std::max(threshold, get_late_threshold(reference, kUrgentTolerance));
    }
    signal.latency.set_late_threshold(reference == 0s ? Duration::max() : threshold);
  }
}

void CopyRateController::schedule_window(Instant now) {
  Duration latency{};
  bool needs_reference = false;
  for (const Signal& signal : signals_) {
    if (!signal.latency.is_active(now)) continue;
    latency = std::max({latency, signal.latency.get_reference_p99(), signal.latency.get_mean()});
    needs_reference |= signal.latency.get_reference_p99() == 0s;
  }
  const Duration window_duration = std::clamp(latency / 2, kMinWindowDuration, kMaxWindowDuration);
  const Duration reference_duration =
      has_guests(now) ? LatencySignal::kReferenceWindowCount * window_duration : 0s;
  if (!is_copying(now)) transit_time_ = {};
  Duration pause_duration =
      reference_duration +
      std::max({kSettlingFactor * latency, kTransitSettlingFactor * transit_time_,
                has_guests(now) ? kMinSettlingDurationWithGuests : kMinWindowDuration});

  const bool has_pause_ended = now >= pause_.end_time;
  if (has_pause_ended) {
    last_pause_end_time_ = pause_.end_time;
    pause_interval_ = has_guests(now) ? kPauseIntervalWithGuests : kPauseInterval;
    if (pause_duration > kPauseIntervalWithGuests) pause_interval_ = kPauseIntervalWithSlowGuests;
    // The two clocks are not read at the same instant, hence the offset.
    const Duration wall_time = loop_.get_wall_time().time_since_epoch() + kMinWindowDuration;
    pause_.end_time = now + kMinWindowDuration + (pause_interval_ - wall_time % pause_interval_);
  }
  if (has_pause_ended || now < pause_.start_time) {
    pause_duration = std::min(pause_duration, pause_interval_ / kMinIntervalPerPause);
    paused_fraction_ = convert_to_seconds(pause_duration) / convert_to_seconds(pause_interval_);
    if (needs_reference && is_copying(now) && now >= last_early_pause_time_ + kPauseInterval) {
      last_early_pause_time_ = now;
      pause_.end_time = std::min(pause_.end_time, now + pause_duration);
    }
    pause_.start_time = pause_.end_time - pause_duration;
  }

  // Windows end at multiples of their duration before the end of the pause.
  const Duration remaining_time = pause_.end_time - now;
  window_start_time_ = now;
  window_end_time_ = now + (remaining_time - 1ns) % window_duration + 1ns;
  if (now < pause_.start_time) {
    window_end_time_ = std::min(window_end_time_, pause_.start_time);
    phase_ = is_copying(now) ? Phase::kCopying : Phase::kIdle;
  } else {
    phase_ = remaining_time <= reference_duration ? Phase::kReference : Phase::kSettling;
  }
}

}  // namespace remora
