// Operations on an eventfd that an untrusted process has too. That process can clear O_NONBLOCK and
// fill or empty the counter at any time, so read() and write() could block. These never do.
#pragma once

#include <absl/status/status.h>

namespace remora {

bool is_eventfd(int descriptor);
// Call it before signal_eventfd(). Creates this process's AIO context once. Thread-safe.
absl::Status prepare_eventfd_signals();
// Adds one to the counter. Thread-safe.
void signal_eventfd(int descriptor);
void clear_eventfd(int descriptor);

}  // namespace remora
