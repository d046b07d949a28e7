#include "os/robust_mutex.h"

#include <cerrno>
#include <thread>

#include "base/check.h"

namespace remora {

void RobustMutex::initialize() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  REMORA_CHECK(pthread_mutex_init(&mutex_, &attributes) == 0);
  pthread_mutexattr_destroy(&attributes);
}

// A thread holds many of these at once, in any order. ThreadSanitizer would report that as a
// potential deadlock, but derives no order from try_lock().
void RobustMutex::lock() {
  REMORA_CHECK(try_lock() || finish_locking(pthread_mutex_lock(&mutex_)));
}

bool RobustMutex::try_lock() { return finish_locking(pthread_mutex_trylock(&mutex_)); }

// ThreadSanitizer does not recognize EOWNERDEAD from the functions with a deadline.
bool RobustMutex::try_lock_for(Duration timeout) {
  constexpr Duration kRetryInterval = 1ms;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!try_lock()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

void RobustMutex::unlock() { REMORA_CHECK(pthread_mutex_unlock(&mutex_) == 0); }

bool RobustMutex::finish_locking(int error_number) {
  if (error_number == EOWNERDEAD) error_number = pthread_mutex_consistent(&mutex_);
  REMORA_CHECK(error_number == 0 || error_number == EBUSY);
  return error_number == 0;
}

}  // namespace remora
