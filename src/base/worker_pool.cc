#include "base/worker_pool.h"

#include <optional>

#include "base/check.h"
#include "base/thread_cores.h"
#include "base/thread_creation.h"
#include "base/thread_priority.h"

namespace remora {
namespace {

constexpr std::chrono::milliseconds kThreadRetryDelay{20};

WorkerPool& get_retry_pool() {
  static auto* pool = new WorkerPool("thread-retry", 1);  // Outlives every other pool.
  return *pool;
}

}  // namespace

WorkerPool::WorkerPool(const char* name, size_t max_thread_count, Priority priority)
    : name_(name), max_thread_count_(max_thread_count), priority_(priority) {
  sem_init(&wakeups_, /*pshared=*/0, /*value=*/0);
  retry_target_->pool = this;
}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock(retry_target_->mutex);
    retry_target_->pool = nullptr;
  }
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
    try_start_thread();
  }
}

bool WorkerPool::ensure_thread() {
  const std::scoped_lock lock(mutex_);
  if (threads_.empty() && !is_stopping_) try_start_thread();
  return !threads_.empty();
}

void WorkerPool::start_retry_thread() {
  get_retry_pool().submit_task([] {});
}

void WorkerPool::try_start_thread() {
  const ThreadCreationRetryScope creator_scope(/*is_enabled=*/this == &get_retry_pool());
  try {
    threads_.emplace_back([this, cores = get_helper_cores()] {
      if (!cores.empty()) set_thread_cores(cores).IgnoreError();
      run_tasks();
    });
  } catch (const std::system_error&) {
    if (this == &get_retry_pool()) throw;
    if (!threads_.empty() || std::exchange(is_retry_pending_, true)) return;
    get_retry_pool().submit_task([target = retry_target_] {
      std::this_thread::sleep_for(kThreadRetryDelay);
      const std::scoped_lock lock(target->mutex);
      if (target->pool != nullptr) target->pool->retry_thread_start();
    });
  }
}

void WorkerPool::retry_thread_start() {
  const std::scoped_lock lock(mutex_);
  is_retry_pending_ = false;
  if (threads_.empty()) try_start_thread();
}

void WorkerPool::run_tasks() {
  std::optional<ElevatedPriority> priority;
  if (priority_ == Priority::kElevated) {
    priority.emplace();
  } else {
    reset_thread_priority();
  }
  pthread_setname_np(pthread_self(), name_);
  const ThreadCreationRetryScope task_scope;
  while (Callback<void()> next = wait_for_task()) {
    next();
    if (priority) priority->enforce_budget();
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
