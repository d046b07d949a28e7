#include "store/device/background_queue.h"

#include <algorithm>

namespace remora::store {

void BackgroundQueue::submit_request(uint64_t size_bytes, Callback<void()> start) {
  waiting_.push_back({size_bytes, loop_.get_time(), std::move(start)});
  start_requests();
}

void BackgroundQueue::finish_request(uint64_t size_bytes) {
  cost_in_flight_bytes_ -= std::max(size_bytes, kMinCostBytes);
  start_requests();
}

void BackgroundQueue::start_requests() {
  const Instant now = loop_.get_time();
  while (!waiting_.empty()) {
    const Duration wait = now - waiting_.front().submit_time;
    const uint64_t window_bytes =
        kMinCostBytes + std::max(kMinCostBytes * (wait / kGrowthInterval),
                                 waiting_.front().size_bytes * (wait / kRequestGrowthInterval));
    if (now < idle_time_ && cost_in_flight_bytes_ >= window_bytes + extra_window_bytes_) return;
    Request request = std::move(waiting_.front());
    waiting_.pop_front();
    cost_in_flight_bytes_ += std::max(request.size_bytes, kMinCostBytes);
    request.start();
  }
}

}  // namespace remora::store
