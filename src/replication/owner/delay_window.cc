#include "replication/owner/delay_window.h"

#include <algorithm>

namespace remora {
namespace {

constexpr Duration kProbeInterval = 500ms;
// A database's rate and a margin. Below it, holding requests back only turns the queue that others
// cause into a longer one in the guest.
constexpr double kGuaranteedBytesPerSecond = 96 * kMiB;
// If the bottleneck is slower than the guarantees' sum, they raise the latency, and so the windows,
// without bound. So larger requests than a database's page get a proportionally lower rate, and a
// higher latency ends the guarantee. See journal/bad-links.md.
constexpr uint64_t kDatabasePageBytes = 16 * kKiB;
constexpr Duration kMaxGuaranteeLatency = 20ms;
// A smaller window cannot lower a latency that the smallest one has too. Up to this factor of it,
// the guarantee keeps the bytes that it has at kMaxGuaranteeLatency.
constexpr double kExternalLatencyFactor = 1.25;
constexpr int kProbeSampleCount = 6;
// A probe suspends the guarantee, so a burst must not start one. This also limits the probes' share
// of the rounds on a slow device.
constexpr int64_t kMinFullRoundCount = 32;
// These replace the guarantee before a pause: 256 pages then drain in 10 ms, or in one round.
// See journal/migration-pause.md.
constexpr double kPauseBytesPerSecond = 400 * kMiB;
constexpr Duration kMaxPauseLatency = 50ms;

}  // namespace

bool DelayWindow::admit_request(uint64_t bytes_in_flight) {
  const bool is_admitted =
      bytes_in_flight < (missing_sample_count_ > 0 ? kMinBytes : window_bytes_);
  round_.has_refused_request |= !is_admitted;
  return is_admitted;
}

void DelayWindow::record_start(uint64_t bytes_in_flight, uint64_t size_bytes) {
  mean_request_bytes_ = (15 * mean_request_bytes_ + size_bytes) / 16;
  round_.peak_bytes = std::max(round_.peak_bytes, bytes_in_flight);
}

void DelayWindow::record_completion(Instant start_time, Instant now) {
  round_.total_latency += now - start_time;
  ++round_.completion_count;
  if (start_time >= round_.start_time) finish_round(std::exchange(round_, {.start_time = now}));
}

uint64_t DelayWindow::get_guaranteed_bytes(Duration latency) const {
  const Duration max_latency = is_pause_expected_ ? kMaxPauseLatency : kMaxGuaranteeLatency;
  if (latency > max_latency && latency > kExternalLatencyFactor * min_window_latency_) return 0;
  const double rate = is_pause_expected_ ? kPauseBytesPerSecond : kGuaranteedBytesPerSecond;
  return static_cast<uint64_t>(rate * convert_to_seconds(std::min(latency, max_latency))) *
         kDatabasePageBytes / std::max(mean_request_bytes_, kDatabasePageBytes);
}

void DelayWindow::finish_round(const Round& round) {
  const Duration latency = std::max<Duration>(round.total_latency / round.completion_count, 1us);
  // Most requests that completed in this round started in the previous one.
  const uint64_t peak_bytes =
      std::max(round.peak_bytes, std::exchange(previous_peak_bytes_, round.peak_bytes));
  if (base_latency_ == Duration::zero())
    base_latency_ = std::min(latency, kMaxGuaranteeLatency / 2);
  if (peak_bytes < kMinBytes) record_base_sample(latency, round.has_refused_request);
  uint64_t guaranteed_bytes = get_guaranteed_bytes(latency);
  // A base latency that is too high lets the window exceed the guest's depth, and refuse nothing.
  const bool is_full =
      round.has_refused_request || (round.peak_bytes > std::max(guaranteed_bytes, kIdleBytes) &&
                                    (!has_base_sample_ || latency > kMaxGuaranteeLatency));
  schedule_probe(is_full, latency);
  if (missing_sample_count_ > 0) return;

  // Each round moves a quarter of the way, so one stall of a device barely shrinks the window.
  uint64_t target_bytes = std::max(kIdleBytes, std::min(window_bytes_, 2 * peak_bytes));
  if (is_full) {
    const double factor = std::clamp(latency_factor_ * base_latency_ / latency, 0.5, 1.5);
    target_bytes = static_cast<uint64_t>(factor * static_cast<double>(window_bytes_));
  }
  // The smallest windows of many volumes may cause such a latency together.
  if (latency > kMaxGuaranteeLatency && !is_pause_expected_)
    guaranteed_bytes = std::min(guaranteed_bytes, 2 * window_bytes_);
  window_bytes_ = std::clamp((3 * window_bytes_ + std::max(target_bytes, guaranteed_bytes)) / 4,
                             kMinBytes, kMaxBytes);
}

void DelayWindow::record_base_sample(Duration latency, bool has_refused_request) {
  min_window_latency_ += (latency - min_window_latency_) / 2;
  if (!std::exchange(has_base_sample_, true)) {
    base_latency_ = latency;
    window_bytes_ = std::min(window_bytes_, kIdleBytes);
  }
  const bool is_probing = missing_sample_count_ > 0;
  if (is_probing) {
    --missing_sample_count_;
    base_latency_ = std::min(base_latency_, 2 * latency);
  }
  // Outside a probe, the window may be at its minimum because of another volume's queue.
  const int smoothing_divisor = has_refused_request && !is_probing ? 128 : 16;
  base_latency_ += (std::min(latency, 2 * base_latency_) - base_latency_) / smoothing_divisor;
}

void DelayWindow::schedule_probe(bool is_round_full, Duration latency) {
  full_round_count_ = is_round_full ? full_round_count_ + 1 : 0;
  // Volumes that share a queue then skip the same multiples of kProbeInterval.
  Duration interval = kProbeInterval;
  while (interval < kMinFullRoundCount * latency) interval *= 2;
  const WallTime now = loop_.get_wall_time();
  if (std::exchange(round_end_time_, now).time_since_epoch() / interval !=
          now.time_since_epoch() / interval &&
      full_round_count_ >= kMinFullRoundCount && !is_pause_expected_) {
    missing_sample_count_ = kProbeSampleCount;
    full_round_count_ = 0;
  }
}

}  // namespace remora
