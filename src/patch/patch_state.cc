#include "patch/patch_state.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "os/files.h"

namespace remora::patch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PatchState, drains_hosts, max_batch_size, max_volumes_per_host,
                                   pending_hosts, started_hosts, rebooted_hosts,
                                   finished_host_count, drained_hosts, return_hosts, batch_count,
                                   move_count, cycle_id, hosts_without_cycle_id)

HostSet PatchState::list_unfinished_hosts() const {
  HostSet hosts = pending_hosts;
  hosts.insert(started_hosts.begin(), started_hosts.end());
  hosts.insert(rebooted_hosts.begin(), rebooted_hosts.end());
  return hosts;
}

absl::Status PatchState::skip_host(const std::string& host) {
  if (pending_hosts.erase(host) + started_hosts.erase(host) + rebooted_hosts.erase(host) != 0) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("cannot skip '{}': it is not an unfinished host of the cycle", host));
}

absl::StatusOr<PatchState> load_patch_state(const std::filesystem::path& path) {
  REMORA_ASSIGN_OR_RETURN(const std::string content, read_file(path));
  try {
    nlohmann::json json = nlohmann::json::parse(content);
    json.emplace("cycle_id", 0);
    json.emplace("hosts_without_cycle_id", HostSet());
    return json.get<PatchState>();
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("state file {} is malformed: {}", path.string(), error.what()));
  }
}

absl::Status save_patch_state(const std::filesystem::path& path, const PatchState& state) {
  return replace_file(path, nlohmann::json(state).dump(2) + "\n", S_IRUSR | S_IWUSR);
}

}  // namespace remora::patch
