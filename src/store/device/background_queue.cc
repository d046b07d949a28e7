#include "store/device/background_queue.h"

#include <algorithm>

namespace remora::store {
namespace {

uint64_t get_cost_bytes(uint64_t size_bytes) {
  return std::clamp(size_bytes, BackgroundQueue::kMinCostBytes, BackgroundQueue::kMaxCostBytes);
}

}  // namespace

void BackgroundQueue::submit_request(uint64_t size_bytes, Callback<void()> start) {
  waiting_.push_back({size_bytes, loop_.get_time(), std::move(start)});
  start_requests();
}

void BackgroundQueue::finish_request(uint64_t size_bytes) {
  cost_in_flight_bytes_ -= get_cost_bytes(size_bytes);
  start_requests();
}

void BackgroundQueue::start_requests() {
  const Instant now = loop_.get_time();
  while (!waiting_.empty()) {
    const Duration wait = now - waiting_.front().submit_time;
    const uint64_t window_bytes =
        kMinCostBytes + std::max(kMinCostBytes * (wait / kGrowthInterval),
                                 std::min(waiting_.front().size_bytes, kMaxCostBytes) *
                                     (wait / kRequestGrowthInterval));
    if (now < idle_time_ && cost_in_flight_bytes_ >= window_bytes + extra_window_bytes_) return;
    Request request = std::move(waiting_.front());
    waiting_.pop_front();
    cost_in_flight_bytes_ += get_cost_bytes(request.size_bytes);
    request.start();
  }
}

}  // namespace remora::store
