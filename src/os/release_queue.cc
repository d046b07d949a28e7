#include "os/release_queue.h"

#include <sys/socket.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/worker_pool.h"

namespace remora {
namespace {

// Threads are created only while all others are busy, each with another queue.
constexpr size_t kMaxThreadCount = 256;
constexpr timespec kInterruptInterval{.tv_nsec = 1'000'000};

std::atomic<size_t> pending_close_count = 0;

// Never destroyed, so that an exit does not wait for it.
WorkerPool& get_release_pool() {
  static auto* pool = new WorkerPool("guest-release", kMaxThreadCount);
  return *pool;
}

// Returns a signal that interrupts the calling thread, and has no other effect.
int enable_interrupt_signal() {
  static std::once_flag handler_flag;
  std::call_once(handler_flag, [] {
    struct sigaction action{};
    action.sa_handler = [](int /*signal_number*/) {};
    action.sa_flags = SA_RESTART;
    REMORA_CHECK(sigaction(SIGURG, &action, nullptr) == 0);
  });
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGURG);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return SIGURG;
}

}  // namespace

LingerInterrupter::LingerInterrupter() {
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = enable_interrupt_signal();
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  timer_ = timer;
  const itimerspec setting{.it_interval = kInterruptInterval, .it_value = kInterruptInterval};
  timer_settime(timer, /*flags=*/0, &setting, nullptr);
}

LingerInterrupter::~LingerInterrupter() {
  if (timer_) timer_delete(*timer_);
}

void ReleaseQueue::wait_for_closes(std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (pending_close_count > 0 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::microseconds(100));
}

void ReleaseQueue::submit_task(Callback<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() > 1) return;
  lock.unlock();
  get_release_pool().submit_task([queue = shared_from_this()] { queue->run_tasks(); });
}

void ReleaseQueue::close_descriptor(int descriptor) {
  ++pending_close_count;
  submit_task([descriptor] {
    const LingerInterrupter interrupter;
    close(descriptor);
    --pending_close_count;
  });
}

bool ReleaseQueue::is_full() const {
  const std::scoped_lock lock(mutex_);
  return tasks_.size() >= kMaxTaskCount;
}

void ReleaseQueue::run_tasks() {
  for (std::unique_lock lock(mutex_); !tasks_.empty(); tasks_.pop_front()) {
    Callback<void()> task = std::move(tasks_.front());
    lock.unlock();
    task();
    task = {};  // Its captures may submit tasks.
    lock.lock();
  }
}

void set_client_socket_closer(FileDescriptor& socket, std::shared_ptr<DescriptorCloser> closer) {
  // Otherwise a receive call discards an out-of-band byte, and closes the descriptors sent with it.
  const int is_enabled = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_OOBINLINE, &is_enabled, sizeof is_enabled);
  socket.set_closer(std::move(closer));
}

}  // namespace remora
