// `remora-rig devices`: one polling thread that serves several flash file systems.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

namespace remora::bench {

struct DeviceOptions {
  std::vector<std::pair<std::string, uint64_t>> mounts;  // Each directory, and its size in bytes.
  bool has_delays = true;
  int core = 0;
};

// For each line of stdin, prints one line of JSON with each directory's counters. Unmounts and
// returns at the end of stdin.
absl::Status serve_devices(const DeviceOptions& options);

}  // namespace remora::bench
