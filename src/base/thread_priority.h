// How a thread that guests' requests wait for gets a core. See journal/shared-cores.md.
#pragma once

#include <chrono>

#include "base/real_time_budget.h"

namespace remora {

// The CPU time of the calling thread.
std::chrono::nanoseconds get_processor_time();

// Undoes an ElevatedPriority that the calling thread has inherited from its creator.
void reset_thread_priority();

// While an instance exists, its thread preempts ordinary threads when it wakes. It has the lowest
// priority of SCHED_RR within a RealTimeBudget, which requires CAP_SYS_NICE or RLIMIT_RTPRIO.
// Otherwise it has SCHED_OTHER with a short time slice, which Linux ignores before 6.12.
// Such a thread must not spin while it waits for another one.
class ElevatedPriority {
 public:
  ElevatedPriority();
  ElevatedPriority(const ElevatedPriority&) = delete;
  ElevatedPriority& operator=(const ElevatedPriority&) = delete;
  ~ElevatedPriority() { reset_thread_priority(); }

  bool is_real_time_permitted() const { return is_real_time_permitted_; }
  // True while the thread must use less CPU time to keep its priority.
  bool is_budget_low() const { return !is_suspended_ && budget_.is_low(); }
  // The thread calls this after each unit of work. Usually it only reads the clock.
  void enforce_budget();
  // A suspended thread has no real-time priority, so it may spin.
  void set_suspended(bool is_suspended);

 private:
  const bool is_real_time_permitted_;
  bool is_suspended_ = false;
  RealTimeBudget budget_;
  std::chrono::steady_clock::time_point sample_time_ = std::chrono::steady_clock::now();
  std::chrono::nanoseconds sampled_processor_time_ = get_processor_time();
};

}  // namespace remora
