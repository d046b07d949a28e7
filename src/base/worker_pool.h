#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/callback.h"

namespace remora {

// Starts tasks in order, on up to `max_thread_count` threads, which it creates when all are busy.
// Destruction waits for the running tasks and drops the others. Thread-safe.
class WorkerPool {
 public:
  WorkerPool(const char* name, size_t max_thread_count)
      : name_(name), max_thread_count_(max_thread_count) {}

  void submit_task(Callback<void()> task);

 private:
  Callback<void()> wait_for_task(const std::stop_token& stop);

  const char* name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::deque<Callback<void()>> tasks_;
  size_t idle_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace remora
