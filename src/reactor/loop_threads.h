// The scheduler's statistics of the threads that run named event loops. Thread-safe.
#pragma once

#include <map>
#include <string>

#include "io/event_loop.h"

namespace remora {

// Totals since the thread started.
struct LoopThreadUsage {
  Duration running_time{};
  Duration waiting_time{};  // Runnable, but without a core.
};
using LoopThreadUsages = std::map<std::string, LoopThreadUsage>;  // By name.

// Adds the calling thread, in place of an earlier one with that name.
void register_loop_thread(const std::string& name);
// Omits the threads that have exited.
LoopThreadUsages read_loop_thread_usages();
// Of the calling thread, in one system call. Zero if Linux provides no statistics.
LoopThreadUsage read_own_usage();

}  // namespace remora
