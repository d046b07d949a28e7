#include "base/worker_pool.h"

namespace remora {

void WorkerPool::submit_task(Callback<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() > idle_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), name_);
        while (Callback<void()> next = wait_for_task(stop)) next();
      });
    }
  }
  has_task_.notify_one();
}

Callback<void()> WorkerPool::wait_for_task(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  ++idle_count_;
  has_task_.wait(lock, stop, [this] { return !tasks_.empty(); });
  --idle_count_;
  if (stop.stop_requested()) return {};
  Callback<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace remora
