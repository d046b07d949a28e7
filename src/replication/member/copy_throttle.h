#pragma once

#include <array>
#include <deque>

#include "proto/peer.pb.h"
#include "replication/member/congestion_controller.h"
#include "replication/member/copy_rate_controller.h"

namespace remora {

// Paces the slices that one store's fills receive, or those that they send.
class CopyThrottle {
 public:
  // A lower purpose still gets one slice in this time.
  static constexpr Duration kMaxStarvation = 100ms;
  // A slice that has waited this long no longer yields to started chunks.
  static constexpr Duration kMaxOvertakenDuration = 5s;
  // Bounds of the slices that the store may read or write at once.
  static constexpr int kMinStoreRequestCount = 1;
  static constexpr int kMaxStoreRequestCount = 128;

  struct Priority {
    proto::FillPurpose purpose = proto::FILL_PURPOSE_OTHER;
    // Goes first within its purpose, so that a low rate completes one chunk after another.
    bool is_chunk_started = false;
    const void* fill = nullptr;  // Identifies the caller in change_purpose().
    bool is_critical = false;    // Of a repair, which then precedes the other repairs.
  };

  enum class Direction : uint8_t { kReceive, kSend };

  // With `congestion`, the rate rises only through record_slice().
  CopyThrottle(EventLoop& loop, CopyRateController& controller,
               Direction direction = Direction::kReceive,
               CongestionController* congestion = nullptr)
      : loop_(loop),
        controller_(controller),
        direction_(direction),
        congestion_(congestion),
        timer_(loop) {}

  // Runs `start` when `size_bytes` may be copied. Each fill has a bounded number of slices waiting.
  void acquire(uint64_t size_bytes, Priority priority, Callback<void()> start);
  // Applies `purpose` to the waiting slices of `fill`, so that a paused copy can become a repair.
  void change_purpose(const void* fill, proto::FillPurpose purpose, bool is_critical);
  // Returns bytes that were acquired and not copied.
  void refund(uint64_t size_bytes);
  void record_slice(const std::string& source_host, const CongestionController::Slice& slice) {
    if (congestion_ != nullptr) congestion_->record_slice(source_host, slice, loop_.get_time());
  }
  Instant get_time() const { return loop_.get_time(); }
  size_t get_waiter_count() const;
  // The rate that guests' latency and the network's delay permit. Changes nothing.
  double get_permitted_bytes_per_second() const;
  // Absent unless slices are waiting, or have started recently.
  std::optional<CopyRateController::Bottleneck> get_bottleneck() const;
  // Counts a request to the store until the result, which calls `done`, is called.
  template <class Function>
  auto track_store_request(Function done) {
    ++store_request_count_;
    return [finish = lifetime_.guard(
                [this, start_time = loop_.get_time()] { finish_store_request(start_time); }),
            done = std::move(done)](const auto&... results) mutable {
      finish();
      done(results...);
    };
  }

 private:
  struct Waiter {
    uint64_t size_bytes;
    Callback<void()> start;
    Priority priority;
    Instant acquire_time;
  };

  struct Queue {
    size_t get_size() const { return started_chunks.size() + new_chunks.size(); }
    Waiter pop_waiter(Instant now);

    // Each is in the order of arrival.
    std::deque<Waiter> started_chunks;
    std::deque<Waiter> new_chunks;
    Instant wait_start_time;  // Of the first waiter, since it became the first.
  };

  static constexpr size_t kCriticalQueueIndex = proto::FILL_PURPOSE_REPAIR + 1;

  std::optional<uint64_t> get_limit() const;
  bool has_waiting_repair() const;
  double get_bytes_per_second();
  void record_slot(Duration unused_duration, Instant now);
  // Returns null if nothing may start.
  Queue* choose_queue(Instant now);
  void finish_store_request(Instant start_time);
  void schedule_waiters();
  void start_waiters();
  // Returns false if no slice may start by `max_start_time`.
  bool start_waiter(Instant now, Instant max_start_time);

  EventLoop& loop_;
  CopyRateController& controller_;
  const Direction direction_;
  CongestionController* const congestion_;
  std::array<Queue, kCriticalQueueIndex + 1> queues_;  // By purpose, up to that index.
  Instant next_start_time_;
  Instant guaranteed_start_time_;  // Of the next slice at the guaranteed rate.
  Instant last_start_time_ = Instant::min();
  Duration slot_duration_{};  // The last slice's size, divided by the rate.
  // Decaying sums of the time that the rate gave to slices, and of that which none has used.
  double used_seconds_ = 0;
  double unused_seconds_ = 0;
  int store_request_count_ = 0;
  double store_request_limit_ = kMinStoreRequestCount;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
