#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <map>
#include <set>
#include <string>

namespace remora::patch {

using HostSet = std::set<std::string>;
using Destinations = std::map<std::string, std::string>;  // By volume name.

// Everything that a patch cycle needs to resume. The cluster itself cannot tell which hosts were
// patched, who drained a host, or which VMs have left it.
struct PatchState {
  bool drains_hosts = false;
  // Zero selects the default of `host plan`.
  uint32_t max_batch_size = 0;
  uint32_t max_volumes_per_host = 0;

  // A host passes through these three in order, and is then counted as finished.
  HostSet pending_hosts{};
  HostSet started_hosts{};
  HostSet rebooted_hosts{};
  size_t finished_host_count = 0;

  HostSet drained_hosts{};  // Whose drain this cycle started.
  Destinations return_hosts{};
  size_t batch_count = 0;
  size_t move_count = 0;
  // Identifies the cycle as the holder of its grants and drains. It is zero in a state file of
  // version 0.4.0, whose grants and drains are recorded as an operator's.
  uint64_t cycle_id = 0;
  // Only in a state file of version 0.4.1. Their grants and drains are recorded as an operator's.
  HostSet hosts_without_cycle_id{};

  uint64_t get_holder_id(const std::string& host) const {
    return hosts_without_cycle_id.contains(host) ? 0 : cycle_id;
  }
  HostSet list_unfinished_hosts() const;
  // Omits `host` from the rest of the cycle. Fails unless it is unfinished.
  absl::Status skip_host(const std::string& host);
};

absl::StatusOr<PatchState> load_patch_state(const std::filesystem::path& path);
// Atomic, and durable on return.
absl::Status save_patch_state(const std::filesystem::path& path, const PatchState& state);

}  // namespace remora::patch
