#include "bench/load/statistics.h"

#include <algorithm>

#include "base/types.h"

namespace remora::bench {
namespace {

constexpr Seconds kMinIntervalDuration{0.5};

void merge_operation(OperationStatistics& target, const OperationStatistics& source) {
  target.latency.merge(source.latency);
  target.total_bytes += source.total_bytes;
}

Json summarize_operation(const OperationStatistics& statistics, Seconds duration) {
  const Histogram& latency = statistics.latency;
  const auto compute_rate = [&](uint64_t amount, uint64_t unit) {
    return round_to_thousandths(static_cast<double>(amount) / static_cast<double>(unit) /
                                duration.count());
  };
  return {{"count", latency.get_count()},
          {"per_second", compute_rate(latency.get_count(), 1)},
          {"mib_per_second", compute_rate(statistics.total_bytes, kMiB)},
          {"p50_us", to_microseconds(latency.get_percentile(50))},
          {"p99_us", to_microseconds(latency.get_percentile(99))},
          {"p999_us", to_microseconds(latency.get_percentile(99.9))},
          {"max_us", to_microseconds(latency.get_maximum())}};
}

std::chrono::nanoseconds get_worse_p99(std::chrono::nanoseconds worst_p99,
                                       const OperationStatistics& interval) {
  return std::max(worst_p99, interval.latency.get_percentile(99));
}

}  // namespace

void Statistics::merge(const Statistics& other) {
  merge_operation(writes, other.writes);
  merge_operation(reads, other.reads);
  merge_operation(discards, other.discards);
  merge_operation(flushes, other.flushes);
  send_delay.merge(other.send_delay);
  lateness.merge(other.lateness);
  max_latency = std::max(max_latency, other.max_latency);
}

Json Statistics::summarize(Seconds duration) const {
  return {{"write", summarize_operation(writes, duration)},
          {"read", summarize_operation(reads, duration)},
          {"discard", summarize_operation(discards, duration)},
          {"flush", summarize_operation(flushes, duration)},
          {"max_outside_switchovers_us", to_microseconds(max_latency)},
          {"send_delay_p99_us", to_microseconds(send_delay.get_percentile(99))},
          {"lateness_p99_us", to_microseconds(lateness.get_percentile(99))},
          {"lateness_max_us", to_microseconds(lateness.get_maximum())}};
}

void PhaseStatistics::add_interval(const Statistics& interval, Seconds duration) {
  total_.merge(interval);
  duration_ += duration;
  if (duration < kMinIntervalDuration) {
    last_interval_.merge(interval);
    return;
  }
  worst_write_p99_ = get_worse_p99(worst_write_p99_, last_interval_.writes);
  worst_read_p99_ = get_worse_p99(worst_read_p99_, last_interval_.reads);
  last_interval_ = interval;
}

Json PhaseStatistics::summarize() const {
  Json summary = total_.summarize(duration_);
  summary["write"]["worst_second_p99_us"] =
      to_microseconds(get_worse_p99(worst_write_p99_, last_interval_.writes));
  summary["read"]["worst_second_p99_us"] =
      to_microseconds(get_worse_p99(worst_read_p99_, last_interval_.reads));
  return summary;
}

}  // namespace remora::bench
