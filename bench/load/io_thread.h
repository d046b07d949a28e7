// A thread that drives some guests. Other threads reach a guest only through call() and
// wait_until(), which block the caller but never the I/O thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <future>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "bench/load/guest.h"

namespace remora::bench {

class IoThread {
 public:
  // With `is_polling`, the thread never sleeps while a guest is active.
  explicit IoThread(bool is_polling);
  ~IoThread();
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;

  void add_guest(Guest& guest);
  void remove_guest(Guest& guest);
  // Makes free memory in the thread's heap resident, so that later allocations cause no page fault.
  void prefault_heap();

  // Evaluates `predicate` on the I/O thread after each event, and at least every 50 ms, until it
  // returns true. Thread-safe.
  void wait_until(absl::FunctionRef<bool()> predicate);
  void call(absl::FunctionRef<void()> function);

 private:
  struct Task {
    absl::FunctionRef<bool()> predicate;
    std::promise<void> completion;
  };

  void run();
  void run_tasks();
  void poll_guests(Clock::time_point now);

  const bool is_polling_;
  const int wake_descriptor_;

  std::mutex mutex_;
  std::list<Task> new_tasks_;  // Guarded by mutex_.
  std::atomic<bool> has_new_tasks_ = false;

  // Only the I/O thread uses these.
  std::list<Task> tasks_;
  std::vector<Guest*> guests_;
  std::vector<pollfd> poll_requests_;
  bool is_stopping_ = false;

  std::thread thread_;
};

}  // namespace remora::bench
