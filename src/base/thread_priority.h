// How a thread that guests' requests wait for gets a core. See journal/core-rotation.md.
#pragma once

#include <chrono>

namespace remora {

// The CPU time of the calling thread.
std::chrono::nanoseconds get_processor_time();

// Undoes an ElevatedPriority that the calling thread has inherited from its creator.
void reset_thread_priority();

// While an instance exists, its thread preempts ordinary threads when it wakes. It has the lowest
// priority of SCHED_RR within the process's RealTimeBudget, which requires CAP_SYS_NICE or
// RLIMIT_RTPRIO. Otherwise it has SCHED_OTHER with a short time slice, which Linux ignores before
// 6.12.
//
// Linux wakes a real-time thread on its last core even beside idle ones, and takes tens of
// milliseconds to move the thread that it preempts. So this one migrates after each
// kMigrationInterval of its CPU time, as soon as it has no work. That bounds that thread's wait.
class ElevatedPriority {
 public:
  // A migration delays requests by up to 100 us. At twice this interval, a guest can fall behind.
  static constexpr std::chrono::nanoseconds kMigrationInterval = std::chrono::milliseconds(2);
  // Applies even with work, so that a backlog costs a quarter of the migrations.
  static constexpr std::chrono::nanoseconds kMaxMigrationInterval = 4 * kMigrationInterval;

  ElevatedPriority();
  ElevatedPriority(const ElevatedPriority&) = delete;
  ElevatedPriority& operator=(const ElevatedPriority&) = delete;
  ~ElevatedPriority() { reset_thread_priority(); }

  bool is_real_time_permitted() const { return is_real_time_permitted_; }
  // Whether the thread has real-time priority unless it is suspended.
  bool is_real_time_available() const { return is_real_time_permitted_ && has_budget_; }
  // The thread calls this after each unit of work. Usually it only reads the clock.
  void enforce_budget(bool has_work = false);
  // Whether the next enforce_budget() without work migrates the thread.
  bool is_migration_due() const { return time_on_core_ >= kMigrationInterval; }
  // A suspended thread has no real-time priority.
  void set_suspended(bool is_suspended);

 private:
  void charge_processor_time();
  void update_policy();

  const bool is_real_time_permitted_;
  bool is_suspended_ = false;
  bool has_budget_ = true;
  std::chrono::steady_clock::time_point next_sample_time_;
  std::chrono::nanoseconds charged_processor_time_ = get_processor_time();
  std::chrono::nanoseconds time_on_core_{};  // Charged since the last migration or policy change.
};

}  // namespace remora
