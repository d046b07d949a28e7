// Logging that never waits for the log's reader or file system.
#pragma once

#include <cstdint>
#include <string>

namespace remora {

// Installs a default logger whose lines a background thread writes to stderr. While 1 MiB is
// queued, further lines are dropped and counted. abort() and exit() call flush_background_log().
// Call at most once in a process.
void start_background_log(const std::string& logger_name);

// Waits until the queued lines are written, for at most 250 ms. Async-signal-safe.
void flush_background_log();

// Thread-safe.
uint64_t get_dropped_log_line_count();

}  // namespace remora
