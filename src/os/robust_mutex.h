#pragma once

#include <pthread.h>

#include "io/event_loop.h"

namespace remora {

// A mutex in memory that processes share. Linux unlocks it when its thread exits or the process
// executes another program. That precedes the release of the process's page tables and descriptors.
// The data that it guards must therefore be consistent at every instruction.
class RobustMutex {
 public:
  // Call it once, before any other process has the memory.
  void initialize();

  void lock();
  bool try_lock();
  bool try_lock_for(Duration timeout);
  void unlock();

 private:
  bool finish_locking(int error_number);

  pthread_mutex_t mutex_;
};

}  // namespace remora
