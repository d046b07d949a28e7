// The production event loop.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_priority.h"
#include "base/worker_pool.h"
#include "os/file_descriptor.h"
#include "reactor/io_loop.h"
#include "reactor/long_wait_meter.h"
#include "reactor/polling_policy.h"
#include "reactor/scheduling_policy.h"
#include "reactor/stall_detector.h"
#include "reactor/timer_queue.h"
#include "reactor/wakeup.h"

namespace remora {

Instant read_boot_time();

// How a reactor's thread waits for events and gets its core. See docs/cores.md.
enum class SchedulingMode : uint8_t {
  kNormal,        // It sleeps.
  kSharedCore,    // It has an ElevatedPriority, and follows choose_scheduling_action().
  kReservedCore,  // It polls while events are frequent.
};

struct ReactorOptions {
  SchedulingMode scheduling_mode = SchedulingMode::kNormal;
  // Labels the stalls in the log and in metrics. A reactor without a name reports none.
  std::string name;
  // An iteration whose handlers take longer is a stall.
  Duration stall_threshold = 2ms;
  bool has_workers = true;  // See IoLoop::has_workers().
  // On shared cores, the thread may poll if its handlers take this share of the time.
  int min_polling_load_percent = 20;
};

// One iteration handles pollers, ready descriptors, expired timers, deferred callbacks until none
// remain, and then flushes. The reactor outlives every object that was given a reference to it.
// Thread ownership: one thread at a time, except for stop() and post().
class Reactor final : public IoLoop {
 public:
  static absl::StatusOr<std::unique_ptr<Reactor>> create(const ReactorOptions& options = {});
  ~Reactor() override;

  // Runs iterations until stop() is called. May be called again afterwards.
  void run();
  // Ends the current or next run() after its iteration. Thread-safe and async-signal-safe.
  void stop();
  // Makes a system call only if the reactor sleeps.
  void post(Callback<void()> callback) override;
  // If the caller is another reactor, the callback may wait for that one's kShortOutput phase.
  void dispatch(Callback<void()> callback) override;
  // Drops the callbacks that have not run. Returns whether there were any: their destructors may
  // have posted to other reactors.
  bool drop_callbacks();
  // Thread-safe.
  void set_host_load(HostLoad load) { host_load_ = load; }
  // Counts the requests that the thread has passed to the kernel. Completions subtract.
  void add_disk_requests(int count) { disk_request_count_ += count; }
  // The total duration of its handlers. Thread-safe.
  Duration get_busy_duration() const { return stall_detector_.get_busy_duration(); }
  // Zero unless the thread has a shared core. Thread-safe.
  LoopThreadUsage get_long_wait_usage() const { return long_wait_meter_.get_usage(); }

  Instant get_time() override { return read_boot_time(); }
  WallTime get_wall_time() override { return std::chrono::system_clock::now(); }
  uint64_t draw_random() override;
  void defer(Callback<void()> callback) override;
  TimerId start_timer(Instant deadline, Callback<void()> callback) override;
  void cancel_timer(TimerId id) override;

  void add_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override;
  void modify_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override;
  void remove_descriptor(int descriptor, DescriptorHandler& handler) override;
  void schedule_flush(FlushPhase phase, Callback<void()> callback) override;
  uint64_t get_iteration_count() const override { return iteration_count_; }
  void add_poller(Poller& poller) override;
  void remove_poller(Poller& poller) override;
  bool has_workers() const override { return has_workers_; }
  void run_on_worker(Callback<void()> task, Callback<void()> done) override;

 private:
  friend class MovableLoop;

  struct QueuedCallback {
    Callback<void()> callback;
    BusyAccount* account = nullptr;  // Of the MovableLoop to which it belongs.
  };
  using CallbackQueue = std::vector<QueuedCallback>;
  struct PendingCallbacks {
    CallbackQueue deferred;
    std::array<CallbackQueue, 4> flushes;
  };

  // Returns the one whose run() the calling thread is in, or null.
  static Reactor* get_running_reactor();
  // `caller`, unless null, is the running reactor, and wakes this one after its short output.
  void post_entry(QueuedCallback entry, Reactor* caller = nullptr);
  // Only for a deferred or posted callback. Posted callbacks become deferred ones.
  PendingCallbacks extract_callbacks(const BusyAccount& account);
  void insert_callbacks(PendingCallbacks callbacks);

  Reactor(const ReactorOptions& options, FileDescriptor epoll, FileDescriptor wakeup,
          FileDescriptor timer);

  // Sets the thread's priority. Returns whether it polls.
  bool apply_scheduling_policy(Instant now, bool has_frequent_events);
  bool is_polling_requested(Instant now);
  bool has_found_event() const { return !ready_events_.empty() || has_polled_event_; }
  void run_iteration();
  void run_queued_callbacks();
  // Returns whether the next wait may block. Yields the core if the reactor is polling.
  bool prepare_wait();
  // Makes `timer_` expire no later than the first of `timers_`.
  void arm_timer(Instant now);
  // Returns whether a poller found an event.
  bool run_pollers(bool is_before_sleep);
  void dispatch_events(bool may_sleep);
  // Returns whether there were any.
  bool collect_posted_callbacks();
  // Runs the callbacks that `queue` holds now; those that they add stay queued.
  void run_callbacks(CallbackQueue& queue);
  void run_callback(Callback<void()> callback);
  bool has_queued_callbacks() const;
  void control_epoll(int operation, int descriptor, uint32_t events, void* target);

  FileDescriptor epoll_;
  const std::shared_ptr<Wakeup> wakeup_;
  FileDescriptor timer_;
  Instant armed_deadline_ = Instant::max();  // Of `timer_`.
  const SchedulingMode scheduling_mode_;
  const bool has_workers_;
  std::optional<ElevatedPriority> priority_;  // During run().
  PollingPolicy polling_policy_;
  HighLoadDetector load_detector_;
  LongWaitMeter long_wait_meter_;
  int disk_request_count_ = 0;
  uint64_t polling_request_count_ = 0;  // The thread's, at the last iteration.
  Instant polling_end_time_;            // Of the last of those requests.
  StallDetector stall_detector_;
  uint64_t iteration_count_ = 0;
  Instant last_event_time_;  // The end of the last iteration that had an event.
  Instant last_idle_time_;   // The start of the last iteration at which events were infrequent.
  std::array<epoll_event, 64> event_storage_{};
  std::span<epoll_event> ready_events_;  // Those being dispatched.
  std::vector<Poller*> pollers_;         // A removed poller is null until the next iteration.
  bool has_polled_event_ = false;        // In the last iteration.
  TimerQueue timers_;
  CallbackQueue deferred_;
  std::array<CallbackQueue, 4> flushes_;  // Indexed by FlushPhase.
  CallbackQueue running_;

  std::atomic<HostLoad> host_load_ = HostLoad::kSaturated;
  std::atomic<bool> is_stop_requested_ = false;
  std::atomic<bool> has_posted_callbacks_ = false;
  PriorityMutex posted_mutex_;
  CallbackQueue posted_;
  // One for each remote copy of a write. Their tasks call post(), so they are destroyed first.
  WorkerPool workers_;
};

}  // namespace remora
