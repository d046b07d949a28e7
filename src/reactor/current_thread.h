// The calling thread's relation to the kernel's scheduler.
#pragma once

#include <cstdint>

#include "io/event_loop.h"

namespace remora {

// Totals since the thread started.
struct ThreadUsage {
  Duration processor_time{};
  int64_t preemption_count = 0;  // Includes yields that ran another thread.
};

ThreadUsage get_thread_usage();

// Moves the thread to another core of its affinity mask, if there is one, and keeps the mask.
void leave_current_core();

}  // namespace remora
