#include "placement/control/growth_forecast.h"

#include <algorithm>

namespace remora::placement {
namespace {

constexpr Duration kSampleInterval = 5s;
constexpr Duration kHorizon = 10min;
constexpr uint64_t kMaxGrowthDivisor = 5;

}  // namespace

void GrowthForecast::record_usage(const HostTable& hosts, Instant now) {
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kSampleInterval;
  std::map<StoreId, History> previous = std::exchange(histories_, {});
  for (const auto& [name, host] : hosts.get_hosts()) {
    for (const StoreView& store : host.stores) {
      History& history = histories_[store.id] = previous[store.id];
      const bool has_copy = host.get_bytes_after_copies(store) != store.live_bytes;
      const uint64_t last_bytes = std::exchange(history.live_bytes, store.live_bytes);
      if (!std::exchange(history.had_copy, has_copy) && !has_copy) {
        std::ranges::rotate(history.growth_bytes, history.growth_bytes.begin() + 1);
        history.growth_bytes.back() = store.live_bytes - std::min(store.live_bytes, last_bytes);
      }
      history.expected_bytes =
          std::min(std::ranges::min(history.growth_bytes) * (kHorizon / kSampleInterval),
                   store.capacity_bytes / kMaxGrowthDivisor);
    }
  }
}

uint64_t GrowthForecast::get_expected_bytes(const StoreView& store) const {
  const auto history = histories_.find(store.id);
  return history == histories_.end() ? 0 : history->second.expected_bytes;
}

}  // namespace remora::placement
