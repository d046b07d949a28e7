#pragma once

#include <semaphore.h>

#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/callback.h"
#include "base/priority_mutex.h"

namespace remora {

// Starts tasks in order, on up to `max_thread_count` threads, which it creates when all are busy.
// Destruction waits for the running tasks and drops the others. Tasks run in a
// ThreadCreationRetryScope. Thread-safe.
class WorkerPool {
 public:
  // kElevated is for tasks that guests' requests wait for; see ElevatedPriority.
  enum class Priority : uint8_t { kNormal, kElevated };

  WorkerPool(const char* name, size_t max_thread_count, Priority priority = Priority::kNormal);
  ~WorkerPool();

  void submit_task(Callback<void()> task);
  // Creates a thread if the pool has none. Returns false if that fails.
  bool ensure_thread();

  // After this call, a pool that cannot create its first thread keeps its tasks and tries again.
  // Before it, submit_task() may block in that case.
  static void start_retry_thread();

 private:
  // Lets the retry thread outlive the pool.
  struct RetryTarget {
    std::mutex mutex;
    WorkerPool* pool = nullptr;
  };

  // Requires mutex_.
  void try_start_thread();
  void retry_thread_start();
  void run_tasks();
  Callback<void()> wait_for_task();

  const char* name_;
  const size_t max_thread_count_;
  const Priority priority_;
  PriorityMutex mutex_;
  // Not a condition variable: glibc's can block a notifier until an earlier waiter has woken.
  sem_t wakeups_{};
  std::deque<Callback<void()>> tasks_;
  size_t idle_count_ = 0;  // Threads that wait, and for which no wake-up is pending.
  bool is_stopping_ = false;
  bool is_retry_pending_ = false;
  const std::shared_ptr<RetryTarget> retry_target_ = std::make_shared<RetryTarget>();
  std::vector<std::jthread> threads_;
};

}  // namespace remora
