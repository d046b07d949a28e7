#include "placement/state/fill_rate_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace remora::placement {
namespace {

constexpr Duration kMaxRateAge = 60s;
constexpr Duration kMedianLifetime = 200ms;  // Its computation visits every host.
constexpr size_t kMinRateCount = 3;
constexpr int kMaxSlowPeriodDoublings = 6;

std::vector<ReplicaId> list_incoming_replicas(const HostView& host) {
  std::vector<ReplicaId> replicas;
  for (const auto& [volume, reservation] : host.reservations) {
    if (reservation.replica != ReplicaId()) replicas.push_back(reservation.replica);
  }
  return replicas;
}

}  // namespace

void FillRateTracker::record_report(HostView& host, bool are_copies_paused) {
  if (host.reservations.empty() && !entries_.contains(host.name)) return;
  Entry& entry = entries_[host.name];
  const Instant now = host.report_time;
  if (host.slowness && now >= entry.slow_deadline) host.slowness.reset();
  std::vector<ReplicaId> replicas = list_incoming_replicas(host);
  if (are_copies_paused) return entry.sample.reset();
  if (entry.sample) {
    // Without any progress, the cause may as well be the owner or the sources.
    const bool is_long_enough =
        host.fill_time == now && now - entry.sample->start_time >= kMinSampleDuration;
    if (!is_long_enough && !replicas.empty()) return;
    if (host.filled_bytes != entry.sample->start_bytes) finish_sample(host, entry);
    entry.sample.reset();
  }
  if (!replicas.empty()) entry.sample = {now, host.filled_bytes, std::move(replicas)};
}

void FillRateTracker::finish_sample(HostView& host, Entry& entry) {
  const Instant now = host.report_time;
  const double duration_s = convert_to_seconds(now - entry.sample->start_time);
  entry.rate = static_cast<double>(host.filled_bytes - entry.sample->start_bytes) / duration_s;
  entry.rate_time = now;
  // Unless one copy has spanned the sample, the host may have been idle for a part of it.
  const std::vector<ReplicaId> replicas = list_incoming_replicas(host);
  if (std::ranges::find_first_of(replicas, entry.sample->replicas) == replicas.end()) return;
  const double median_rate = get_median_rate(now);
  if (median_rate == 0) return;
  if (entry.rate * kMinSlowdown > median_rate) {
    entry.slow_period_count = 0;
    return host.slowness.reset();
  }
  if (!host.slowness) {
    spdlog::info("host {} is slow: it receives copies at {:.1f} MiB/s, and the median is {:.1f}",
                 host.name, entry.rate / kMiB, median_rate / kMiB);
    host.slowness.emplace();
    entry.slow_period_count = std::min(entry.slow_period_count + 1, kMaxSlowPeriodDoublings + 1);
  }
  host.slowness->factor = median_rate / entry.rate;
  host.slowness->deficit_bytes += static_cast<uint64_t>((median_rate - entry.rate) * duration_s);
  entry.slow_deadline = now + kMinSlowPeriod * (1 << (entry.slow_period_count - 1));
}

double FillRateTracker::get_median_rate(Instant now) {
  if (median_rate_ != 0 && now < median_time_ + kMedianLifetime) return median_rate_;
  median_time_ = now;
  std::vector<double> rates;
  for (const auto& [name, entry] : entries_) {
    if (entry.rate_time >= now - kMaxRateAge) rates.push_back(entry.rate);
  }
  if (rates.size() < kMinRateCount) return median_rate_ = 0;
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  return median_rate_ = *median;
}

}  // namespace remora::placement
