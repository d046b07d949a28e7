#include "bench/load/io_thread.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/check.h"

namespace remora::bench {
namespace {

constexpr std::chrono::milliseconds kMaxSleep{50};
// Below the threshold from which malloc() maps a separate region; see reserve_heaps().
constexpr size_t kResidentHeapBytes = 16 * kMiB;

}  // namespace

IoThread::IoThread(bool is_polling)
    : is_polling_(is_polling), wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  REMORA_CHECK(wake_descriptor_ >= 0);
  thread_ = std::thread([this] { run(); });
}

IoThread::~IoThread() {
  call([this] { is_stopping_ = true; });
  thread_.join();
  close(wake_descriptor_);
}

void IoThread::add_guest(Guest& guest) {
  call([&] { guests_.push_back(&guest); });
}

void IoThread::remove_guest(Guest& guest) {
  call([&] { std::erase(guests_, &guest); });
}

void IoThread::prefault_heap() {
  call([] {
    const auto memory = std::make_unique_for_overwrite<std::array<char, kResidentHeapBytes>>();
    explicit_bzero(memory->data(), memory->size());
  });
}

void IoThread::wait_until(absl::FunctionRef<bool()> predicate) {
  std::promise<void> completion;
  const std::future<void> future = completion.get_future();
  {
    const std::lock_guard lock(mutex_);
    new_tasks_.push_back({predicate, std::move(completion)});
    has_new_tasks_ = true;
  }
  eventfd_write(wake_descriptor_, 1);
  future.wait();
}

void IoThread::call(absl::FunctionRef<void()> function) {
  wait_until([&] {
    function();
    return true;
  });
}

void IoThread::run() {
  // The default slack of 50 us would delay every arrival for which the thread sleeps.
  prctl(PR_SET_TIMERSLACK, 1);
  // bench/real finds the thread by its name, and gives it a core or a priority.
  prctl(PR_SET_NAME, is_polling_ ? "guest-polling" : "guest-sleeping");
  while (!is_stopping_) {
    const Clock::time_point now = Clock::now();
    for (Guest* guest : guests_) guest->send_due_requests(now);
    poll_guests(now);
    run_tasks();
  }
}

void IoThread::run_tasks() {
  // try_lock, because the holder of the mutex may have been preempted.
  if (has_new_tasks_ && mutex_.try_lock()) {
    const std::lock_guard lock(mutex_, std::adopt_lock);
    tasks_.splice(tasks_.end(), new_tasks_);
    has_new_tasks_ = false;
  }
  std::erase_if(tasks_, [](Task& task) {
    if (!task.predicate()) return false;
    task.completion.set_value();
    return true;
  });
}

void IoThread::poll_guests(Clock::time_point now) {
  Clock::time_point wake_time = now + kMaxSleep;
  poll_requests_.clear();
  for (const Guest* guest : guests_) {
    poll_requests_.push_back(guest->get_poll_request());
    wake_time = std::min(wake_time, guest->get_next_send_time());
    if (is_polling_ && !guest->is_idle()) wake_time = now;
  }
  timespec timeout = {};
  if (wake_time > now && !has_new_tasks_) {
    timeout.tv_nsec = std::max<int64_t>((wake_time - Clock::now()).count(), 0);
    poll_requests_.push_back({.fd = wake_descriptor_, .events = POLLIN});
  }
  if (ppoll(poll_requests_.data(), poll_requests_.size(), &timeout, nullptr) <= 0) {
    // The scheduler may have queued a daemon's thread behind this one, for a whole time slice.
    if (is_polling_) std::this_thread::yield();
    return;
  }
  for (size_t index = 0; index < poll_requests_.size(); ++index) {
    const int events = poll_requests_[index].revents;
    if (events == 0) continue;
    if (index < guests_.size()) {
      guests_[index]->handle_events(events);
    } else {
      eventfd_t wake_count = 0;
      eventfd_read(wake_descriptor_, &wake_count);
    }
  }
}

}  // namespace remora::bench
