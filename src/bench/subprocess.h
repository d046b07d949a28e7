// Runs a program without copying this process's page tables, so that other threads keep running.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "bench/clock.h"

namespace remora::bench {

// Returns the program's stdout. If it fails, the error holds the command and its stderr. It is
// killed after `timeout`. It runs in its own process group, so Ctrl-C does not interrupt it.
// Thread-safe.
absl::StatusOr<std::string> run_subprocess(std::vector<std::string> arguments, Seconds timeout);

// Returns the path of `name` in the directory of this executable.
std::string get_sibling_program(const std::string& name);

}  // namespace remora::bench
