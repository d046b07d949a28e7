// Simulated time. One seed determines the order of all events.
//
// A unit test declares these in order, so that each outlives those that refer to it:
//
//   sim::Scheduler scheduler(seed);
//   sim::NetworkFabric fabric(scheduler);
//   sim::KeyValueService etcd(scheduler);
//   sim::Process process(scheduler, "host1");  // The EventLoop.
//   sim::SimulatedDisk disk(process, 64 * kMiB);
//   sim::SimulatedNetwork network(fabric, process, PeerRole::kHost);
//   sim::SimulatedKeyValueStore key_value_store(etcd, process);
//   ... start an operation ...
//   ASSERT_TRUE(scheduler.run_until([&] { return is_done; }));
//
// Thread ownership: one thread for a scheduler and everything that refers to it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <queue>
#include <vector>

#include "base/bytes.h"
#include "io/event_loop.h"
#include "simulation/io/random.h"

namespace remora::sim {

class Process;

class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  // True time since construction. Processes read their own, inexact clocks.
  Duration get_time() const { return time_; }
  Random& get_random() { return random_; }
  // The process whose callback is running, or null.
  const Process* get_running_process() const { return running_process_; }
  uint64_t get_event_count() const { return event_count_; }

  // Schedules an event that belongs to no process. Events of equal time run in order of submission.
  void schedule(Duration delay, Callback<void()> callback);

  // Runs events until `is_done` returns true. Returns false, `timeout` later, if it does not.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> is_done, Duration timeout = 60s);
  void run_for(Duration duration);
  // Runs events until none is pending. Does not return while a periodic timer runs.
  void run_until_idle();

  // Covers the time of every event so far and all bytes sent or written.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value);
  void add_to_trace(Bytes bytes) { add_to_trace(compute_checksum(bytes)); }

 private:
  friend class Process;

  using EventId = uint64_t;  // A serial number above kSlotBits bits of index in `slots_`.
  static constexpr uint64_t kSlotBits = 24;

  struct Slot {
    EventId id = 0;  // Zero if the slot is free.
    Duration time{};
    Process* process = nullptr;
    bool is_timer = false;
    Callback<void()> callback;
  };
  using QueueEntry = std::pair<Duration, EventId>;

  EventId add_event(Duration time, Process* process, bool is_timer, Callback<void()> callback);
  Slot* find_slot(EventId id);
  Callback<void()> release_slot(Slot& slot);
  void cancel_event(EventId id);
  void cancel_events(const Process& process);
  void resume_events(std::vector<EventId> ids);
  bool run_next_event(Duration deadline);

  Random random_;
  Duration time_{};
  uint64_t trace_hash_ = 0;
  uint64_t event_count_ = 0;
  uint64_t last_serial_number_ = 0;
  Process* running_process_ = nullptr;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::deque<EventId> resumed_events_;  // Overdue, so they precede `queue_`.
  std::vector<uint32_t> free_slots_;
  std::vector<Slot> slots_;
};

}  // namespace remora::sim
