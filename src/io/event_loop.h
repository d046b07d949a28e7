// Time, randomness and scheduling. The daemon and the simulator each implement io/.
//
// Rule for every asynchronous interface in remora: a callback runs on the event loop's thread, at
// most once unless stated, and never inside the call that received it. Destroying the object that
// received a callback drops the callback without running it.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/callback.h"

namespace remora {

using Duration = std::chrono::nanoseconds;
// A reading of one host's CLOCK_BOOTTIME. Readings of different hosts are not comparable.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::sys_time<Duration>;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

class EventLoop {
 public:
  using TimerId = uint64_t;  // Never zero.

  virtual ~EventLoop() = default;

  // Reads the clock; never a cached value, because leases depend on it.
  virtual Instant get_time() = 0;
  // For timestamps that people read. It can jump, so no timeout or lease depends on it.
  virtual WallTime get_wall_time() = 0;
  // Uniform, and suitable for identifiers that must be unique across hosts and restarts.
  virtual uint64_t draw_random() = 0;
  // Runs `callback` after the events of this iteration and before streams are flushed, in order
  // of submission. Work that should be batched is deferred.
  virtual void defer(Callback<void()> callback) = 0;
  // Runs `callback` in a later iteration, in order of submission. Thread-safe.
  virtual void post(Callback<void()> callback) = 0;
  // As post(), but may act as defer() for a caller on this loop's thread.
  virtual void dispatch(Callback<void()> callback) { post(std::move(callback)); }

  // Use Timer instead of these two. Cancelling an expired timer does nothing.
  virtual TimerId start_timer(Instant deadline, Callback<void()> callback) = 0;
  virtual void cancel_timer(TimerId id) = 0;
};

// A one-shot timer that is cancelled by destruction. Its callback may restart or destroy it.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces any earlier deadline and callback.
  template <class Function>
  void start(Duration delay, Function function) {
    cancel();
    id_ = loop_.start_timer(loop_.get_time() + delay,
                            [this, function = std::move(function)]() mutable {
                              id_ = 0;
                              function();
                            });
  }
  void cancel() {
    if (is_running()) loop_.cancel_timer(std::exchange(id_, 0));
  }
  bool is_running() const { return id_ != 0; }

 private:
  EventLoop& loop_;
  EventLoop::TimerId id_ = 0;
};

}  // namespace remora
