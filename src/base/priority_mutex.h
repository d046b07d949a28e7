#pragma once

#include <pthread.h>

#include "base/check.h"

namespace remora {

// A mutex whose holder inherits the priority of its waiters. Use it for state that an I/O thread
// shares with other threads: a holder without real-time priority could otherwise wait for a core
// for a guest's whole time slice.
class PriorityMutex {
 public:
  PriorityMutex() {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(&mutex_, &attributes);
    pthread_mutexattr_destroy(&attributes);
  }
  PriorityMutex(const PriorityMutex&) = delete;
  PriorityMutex& operator=(const PriorityMutex&) = delete;
  ~PriorityMutex() { pthread_mutex_destroy(&mutex_); }

  void lock() {
    // Contention costs the waiter and the holder a system call each, and most holders are running.
    for (int attempt = 0; attempt < kSpinCount; ++attempt) {
      if (pthread_mutex_trylock(&mutex_) == 0) return;
    }
    REMORA_CHECK_EQ(pthread_mutex_lock(&mutex_), 0);
  }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  static constexpr int kSpinCount = 50;

  pthread_mutex_t mutex_{};
};

}  // namespace remora
