#include "node/guest_counters.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace remora {
namespace {

void add_operation(OperationCounters& total, const OperationCounters& other) {
  total.request_count += other.request_count;
  total.byte_count += other.byte_count;
  total.latency_sum_ns += other.latency_sum_ns;
  std::ranges::transform(total.latency_counts, other.latency_counts, total.latency_counts.begin(),
                         std::plus());
}

void fill_operation(proto::OperationStatistics& statistics, const OperationCounters& counters,
                    GuestCounters::Buckets buckets) {
  statistics.set_request_count(counters.request_count);
  statistics.set_byte_count(counters.byte_count);
  proto::LatencyHistogram& latency = *statistics.mutable_latency();
  latency.set_sum_ns(counters.latency_sum_ns);
  latency.set_count(std::reduce(counters.latency_counts.begin(), counters.latency_counts.end()));
  if (buckets == GuestCounters::Buckets::kOmitted) return;
  for (const Duration bound : kLatencyBounds) latency.add_upper_bounds_ns(bound.count());
  latency.mutable_counts()->Assign(counters.latency_counts.begin(), counters.latency_counts.end());
}

}  // namespace

void OperationCounters::record_latency(Duration latency, uint32_t weight) {
  latency_sum_ns += latency.count() * weight;
  latency_counts[std::ranges::lower_bound(kLatencyBounds, latency) - kLatencyBounds.begin()] +=
      weight;
}

void GuestCounters::add_counters(const GuestCounters& other) {
  add_operation(read, other.read);
  add_operation(write, other.write);
  add_operation(discard, other.discard);
}

proto::GuestStatistics GuestCounters::make_statistics(Buckets buckets) const {
  proto::GuestStatistics statistics;
  fill_operation(*statistics.mutable_read(), read, buckets);
  fill_operation(*statistics.mutable_write(), write, buckets);
  fill_operation(*statistics.mutable_discard(), discard, buckets);
  return statistics;
}

}  // namespace remora
