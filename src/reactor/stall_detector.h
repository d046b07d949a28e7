#pragma once

#include <array>
#include <atomic>
#include <string>
#include <typeinfo>
#include <vector>

#include "io/event_loop.h"

namespace remora {

// The stalls with one cause, of all threads with one name, since the process started.
struct StallTotals {
  std::string thread_name;
  std::string cause;  // "cpu", "blocked" or "descheduled".
  uint64_t stall_count = 0;
  Duration duration{};
};

// Thread-safe.
std::vector<StallTotals> list_stall_totals();

// The total duration of some handlers. One thread at a time adds to it, and any may read it.
class BusyAccount {
 public:
  Duration get_duration() const { return duration_.load(std::memory_order_relaxed); }
  void add_duration(Duration duration) {
    duration_.store(get_duration() + duration, std::memory_order_relaxed);
  }

 private:
  std::atomic<Duration> duration_{};
};

// Counts and logs the event loop iterations whose handlers take longer than a threshold. It costs
// one clock reading per handler, and two system calls per kUsageSampleInterval of activity.
//
// A stall counts for the cause that took most of it, and its duration is divided between the
// causes. Time off the core is "blocked" if the thread slept, and "descheduled" otherwise.
// Thread ownership: the event loop's thread.
class StallDetector {
 public:
  // Reports nothing if `thread_name` is empty.
  StallDetector(EventLoop& loop, const std::string& thread_name, Duration threshold);

  // Call on the loop's thread before a series of iterations.
  void start_run();
  // The time up to `now` belongs to no handler.
  void skip_to(Instant now) { handler_start_time_ = now; }
  // The loop has slept until an event arrived, which does not count as blocking.
  void record_sleep() { ++usage_.sleep_count; }
  // Attributes the time since the previous call, or since skip_to(), to `handler`.
  void finish_handler(const std::type_info& handler);
  // The next finish_handler() also adds that time to `account`, which may be null.
  void charge_handler_to(BusyAccount* account) { account_ = account; }
  void finish_iteration();
  // The total of all finished iterations. Thread-safe.
  Duration get_busy_duration() const { return busy_duration_.load(std::memory_order_relaxed); }

 private:
  enum Cause : uint8_t { kCpu, kBlocked, kDescheduled, kCauseCount };

  // Also the most by which a stall's CPU time is overestimated.
  static constexpr Duration kUsageSampleInterval = 500us;
  // For each cause. A stall that is twice as long as the last logged one is logged regardless.
  static constexpr Duration kLogInterval = 10s;

  struct Iteration {
    Duration duration{};
    size_t handler_count = 0;
    const std::type_info* longest_handler = &typeid(void);
    Duration longest_duration{};
  };
  struct ThreadUsage {
    Duration cpu_time{};
    int64_t sleep_count = 0;
    int64_t page_fault_count = 0;
  };
  struct LoggedStall {
    Instant time = Instant::min();
    Duration duration{};
  };

  // Returns the increase since the previous sample.
  ThreadUsage sample_usage();
  void report_stall(const Iteration& iteration);

  EventLoop& loop_;
  const std::string thread_name_;
  const Duration threshold_;
  const size_t first_totals_index_;
  Instant handler_start_time_;
  BusyAccount* account_ = nullptr;
  Iteration iteration_;
  std::atomic<Duration> busy_duration_{};
  ThreadUsage usage_;
  Instant usage_time_;
  std::array<LoggedStall, kCauseCount> logged_stalls_;
};

}  // namespace remora
