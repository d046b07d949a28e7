#pragma once

#include <string>
#include <vector>

#include "io/event_loop.h"
#include "simulation/io/scheduler.h"

namespace remora::sim {

struct ProcessOptions {
  Duration clock_offset = 1h;
  int64_t clock_rate_permille = 1000;
  // Events within up to this time share one iteration, and thus one batch of deferred work.
  Duration max_iteration_duration{};
  Latency message_latency{1us, 5us};  // Between the process's threads.
};

enum class CrashKind : uint8_t {
  kProcess,    // Unsynced writes survive, and peers see their streams close.
  kPowerLoss,  // Unsynced writes may be lost, and peers are not notified.
};

// The event loop of one process. To simulate a failure: call crash(), destroy the objects under
// test, call restart(), and construct them again on the same disk, network and key-value store.
class Process final : public EventLoop {
 public:
  Process(Scheduler& scheduler, std::string name, ProcessOptions options = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() override;

  Instant get_time() override;
  WallTime get_wall_time() override { return WallTime(scheduler_.get_time()); }
  uint64_t draw_random() override { return get_random().draw_bits(); }
  void defer(Callback<void()> callback) override;
  void post(Callback<void()> callback) override {
    post_message(last_message_time_, std::move(callback));
  }
  TimerId start_timer(Instant deadline, Callback<void()> callback) override;
  void cancel_timer(TimerId id) override { scheduler_.cancel_event(id); }

  // No callback runs between these two. The clock, the disk and the network continue.
  void pause() { is_paused_ = true; }
  void resume();
  bool is_paused() const { return is_paused_; }

  // Drops every pending callback. Until restart(), new callbacks and I/O are dropped too, so that
  // destructors have no effect. Not allowed inside one of this process's callbacks.
  void crash(CrashKind kind = CrashKind::kProcess);
  void restart() { is_crashed_ = false; }
  bool is_crashed() const { return is_crashed_; }
  uint64_t get_crash_count() const { return crash_count_; }

  const std::string& get_name() const { return name_; }
  Scheduler& get_scheduler() const { return scheduler_; }
  Random& get_random() const { return scheduler_.get_random(); }

  // Runs `callback` in this process after `delay` of true time.
  void post(Duration delay, Callback<void()> callback);
  // Runs `callback` after the message latency and after `last_message_time`, which it advances.
  void post_message(Duration& last_message_time, Callback<void()> callback);
  // Runs `callback` at the end of this iteration, after all deferred callbacks.
  void defer_flush(Callback<void()> callback);
  // `handler` runs in every later crash().
  void add_crash_handler(Callback<void(CrashKind)> handler);
  // Returns a function that calls `function` unless the process has crashed since.
  template <class Function>
  auto guard(Function function) const {
    return incarnation_.guard(std::move(function));
  }

 private:
  friend class Scheduler;

  void add_to_iteration(std::vector<Callback<void()>>& queue, Callback<void()> callback);
  void finish_iteration();
  void drop_callbacks();

  Scheduler& scheduler_;
  std::string name_;
  ProcessOptions options_;
  Duration last_message_time_{};
  bool is_paused_ = false;
  bool is_crashed_ = false;
  uint64_t crash_count_ = 0;
  bool is_iteration_open_ = false;
  std::vector<Scheduler::EventId> suspended_events_;  // Became due during a pause.
  std::vector<Callback<void()>> deferred_;
  std::vector<Callback<void()>> flushes_;
  std::vector<Callback<void()>> running_batch_;
  std::vector<Callback<void(CrashKind)>> crash_handlers_;
  Lifetime incarnation_;
};

}  // namespace remora::sim
