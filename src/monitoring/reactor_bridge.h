#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>

#include "reactor/reactor.h"

namespace remora::monitoring {

// Lets other threads wait for a result that only the reactor's thread may compute. The reactor
// never waits for them, beyond a mutex that is held for one assignment.
class ReactorBridge {
 public:
  // Below Prometheus's default scrape timeout even if a scrape makes two calls.
  static constexpr Duration kTimeout = 4s;

  explicit ReactorBridge(Reactor& reactor) : reactor_(reactor) {}

  // Runs start(ResultCallback<T>) on the reactor, and returns what that callback receives. `start`
  // may run after a timeout, so it must not refer to the caller's stack. Thread-safe.
  template <class T, class Function>
  absl::StatusOr<T> call(Function start) {
    const auto result = std::make_shared<std::optional<absl::StatusOr<T>>>();
    ResultCallback<T> done = lifetime_.guard([this, result](absl::StatusOr<T> value) {
      const std::lock_guard lock(mutex_);
      *result = std::move(value);
      condition_.notify_all();
    });
    reactor_.post(lifetime_.guard(
        [start = std::move(start), done = std::move(done)]() mutable { start(std::move(done)); }));
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kTimeout, [&] { return result->has_value() || is_closed_; });
    return std::move(*result).value_or(absl::UnavailableError("the daemon did not answer in time"));
  }

  // Fails the current and all later calls at once. Called on the reactor's thread, like the
  // destructor, which must not run before they have returned.
  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    condition_.notify_all();
  }

 private:
  Reactor& reactor_;
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_closed_ = false;
  Lifetime lifetime_;  // Never reset, so any thread may call guard().
};

}  // namespace remora::monitoring
