#include "placement/planning/copy_budget.h"

#include <algorithm>

namespace remora::placement {

proto::StoreCopyLimits divide_copy_limits(const proto::CopyLimits& limits,
                                          const ReceiverCounts& counts) {
  const uint64_t host_rate = limits.host_bytes_per_second();
  const uint64_t domain_rate = limits.domain_bytes_per_second();
  if (!limits.is_paused() && host_rate == 0 && domain_rate == 0) return {};
  const auto get_store_rate = [&](size_t host_count, size_t store_count) -> uint64_t {
    if (limits.is_paused()) return 0;
    uint64_t rate = host_rate != 0 ? host_rate : UINT64_MAX;
    if (domain_rate != 0) rate = std::min(rate, domain_rate / std::max<size_t>(host_count, 1));
    return std::max<uint64_t>(rate / std::max<size_t>(store_count, 1), 1);
  };
  proto::StoreCopyLimits result;
  result.set_idle_bytes_per_second(get_store_rate(counts.host_count, counts.store_count));
  result.set_receiving_bytes_per_second(
      counts.receiving_store_count == 0
          ? result.idle_bytes_per_second()
          : get_store_rate(counts.receiving_host_count, counts.receiving_store_count));
  return result;
}

}  // namespace remora::placement
