#include "base/worker_pool.h"

#include "base/check.h"

namespace remora {

WorkerPool::WorkerPool(const char* name, size_t max_thread_count)
    : name_(name), max_thread_count_(max_thread_count) {
  sem_init(&wakeups_, /*pshared=*/0, /*value=*/0);
}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    for (; idle_count_ > 0; --idle_count_) sem_post(&wakeups_);
  }
  threads_.clear();
  sem_destroy(&wakeups_);
}

void WorkerPool::submit_task(Callback<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (idle_count_ > 0) {
    --idle_count_;
    lock.unlock();
    sem_post(&wakeups_);
  } else if (!is_stopping_ && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] {
      pthread_setname_np(pthread_self(), name_);
      while (Callback<void()> next = wait_for_task()) next();
    });
  }
}

Callback<void()> WorkerPool::wait_for_task() {
  std::unique_lock lock(mutex_);
  while (tasks_.empty() && !is_stopping_) {
    ++idle_count_;
    lock.unlock();
    while (sem_wait(&wakeups_) != 0) REMORA_CHECK_EQ(errno, EINTR);
    lock.lock();
  }
  if (is_stopping_) return {};
  Callback<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace remora
