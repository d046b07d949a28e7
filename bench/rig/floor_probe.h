// The hardware's floor for a replicated 4 KiB write: one TCP round trip and one group commit on
// each member. It busy-polls, and has no frontend, map, checksum, TLS or cleaning.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

namespace remora::bench {

struct FloorOptions {
  std::string log_path;  // Is created, and deleted at once. If empty, nothing is stored.
  std::string listen_address;
  std::vector<std::string> member_addresses;
  double write_rate = 20'000;
  double duration_s = 3;
};

// Prints a line once it listens, and serves one owner.
absl::Status run_floor_member(const FloorOptions& options);

// Sends Poisson arrivals to its own log and to every member, and prints their latency as JSON.
absl::Status run_floor_owner(const FloorOptions& options);

}  // namespace remora::bench
