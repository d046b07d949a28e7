#pragma once

#include <deque>

#include "base/types.h"
#include "io/event_loop.h"

namespace remora::store {

// Admits the requests of fills, cleaning and the scrub, which yield to those of
// guests.
//
// A device serves requests roughly in order, so a guest's request waits for all background requests
// in flight. While guests are active, these therefore get a small window. It grows with the wait of
// the oldest request: the producers set the rate, and the queue only removes their bursts.
class BackgroundQueue {
 public:
  // A smaller request costs the device about as much. It is also the initial window.
  static constexpr uint64_t kMinCostBytes = 32 * kKiB;
  // A larger request is a Disk::BulkTransfer, of which only this much is in flight.
  static constexpr uint64_t kMaxCostBytes = kMaxTransferBlocks * kBlockBytes;
  // Each such wait adds kMinCostBytes to the window.
  static constexpr Duration kGrowthInterval = 4ms;
  // If that is more, each such wait adds the size of the request.
  static constexpr Duration kRequestGrowthInterval = 1ms;
  // There is no window once guests have been idle for this long.
  static constexpr Duration kIdleDelay = 100ms;

  explicit BackgroundQueue(EventLoop& loop) : loop_(loop) {}

  void record_guest_request() { idle_time_ = loop_.get_time() + kIdleDelay; }
  bool has_active_guests() const { return loop_.get_time() < idle_time_; }
  // For cleaning, which must not yield while space runs out.
  void set_extra_window(uint64_t size_bytes) { extra_window_bytes_ = size_bytes; }
  // Runs `start`, possibly at once and in order of submission. finish_request() must follow it.
  void submit_request(uint64_t size_bytes, Callback<void()> start);
  void finish_request(uint64_t size_bytes);

 private:
  struct Request {
    uint64_t size_bytes = 0;
    Instant submit_time;
    Callback<void()> start;
  };

  void start_requests();

  EventLoop& loop_;
  std::deque<Request> waiting_;
  uint64_t cost_in_flight_bytes_ = 0;
  uint64_t extra_window_bytes_ = 0;
  Instant idle_time_ = Instant::min();
};

}  // namespace remora::store
