#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "os/file_descriptor.h"

namespace remora {

// Ends a reactor's wait for events. A thread that posts to the reactor shares this object, so that
// it can wake the reactor after releasing its locks, when the reactor may already be destroyed.
// Thread-safe.
class Wakeup {
 public:
  explicit Wakeup(FileDescriptor event) : event_(std::move(event)) {}

  int get_descriptor() const { return event_.get(); }
  bool may_sleep() const { return may_sleep_; }
  void set_may_sleep(bool may_sleep) { may_sleep_ = may_sleep; }

  // Async-signal-safe.
  void wake_up() const { eventfd_write(event_.get(), 1); }
  // Makes at most one system call for each wait.
  void wake_up_if_sleeping() {
    if (may_sleep_.exchange(false)) wake_up();
  }

 private:
  FileDescriptor event_;
  std::atomic<bool> may_sleep_ = false;
};

}  // namespace remora
