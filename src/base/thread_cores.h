// Which cores the threads of this process run on.
#pragma once

#include <absl/status/status.h>

#include "base/core_set.h"

namespace remora {

// The affinity of the calling thread, which the threads and processes that it creates inherit.
CoreSet get_thread_cores();
// Fails if every one of `cores` is offline, or outside the process's cpuset.
absl::Status set_thread_cores(const CoreSet& cores);

// Moves the calling thread to another core of its affinity, if there is one, and keeps that
// affinity. Prefers the cores that share its L3 cache.
void migrate_thread();

// Removes `cores` from the calling thread's affinity. Fails if none would remain.
absl::Status exclude_thread_cores(const CoreSet& cores);
// Fails unless pin_thread() would accept each of `cores`, and exclude_thread_cores() all of them.
absl::Status check_reservable_cores(const CoreSet& cores);

// Moves the calling thread to `core`. Its earlier affinity becomes get_helper_cores().
absl::Status pin_thread(int core);
// Returns the cores for threads that the calling thread creates. Empty unless it is pinned.
const CoreSet& get_helper_cores();

}  // namespace remora
