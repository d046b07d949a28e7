// The `remora host` commands. docs/cli.md lists their JSON fields.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

// A number that is zero selects the service's default.
struct HostArguments {
  std::string name;
  bool waits = false;
  std::optional<Duration> timeout;  // Of a wait.
  // For `host maintenance`.
  bool ends_maintenance = false;
  bool allows_attached_volumes = false;
  bool allows_control_plane_outage = false;
  Duration max_downtime{};
  // For `host discard-store` and `host readmit-store`.
  std::string store;
  bool accepts_data_loss = false;
  bool fences_running_host = false;  // For `host fence`.
  // For `host plan` and `host patch`.
  std::vector<std::string> planned_hosts;
  uint32_t max_batch_size = 0;
  uint32_t max_volumes_per_host = 0;
  bool drains_hosts = false;
  // For `host patch`.
  std::string hook;
  std::string state_path;
  bool patches_all_hosts = false;
  bool is_dry_run = false;
  bool resumes_cycle = false;
  std::vector<std::string> skipped_hosts;
};

// If `arguments.waits`, reports progress on stderr. It then outlasts an outage of
// the placement service, and fails if the host is undrained meanwhile.
CommandResult drain_host(PlacementClient& client, const HostArguments& arguments);
CommandResult undrain_host(PlacementClient& client, const HostArguments& arguments);
// Runs `volume detach --force` for all volumes that are attached to the host, at once.
CommandResult fence_host(PlacementClient& client, const HostArguments& arguments);
CommandResult discard_store(PlacementClient& client, const HostArguments& arguments);
CommandResult readmit_store(PlacementClient& client, const HostArguments& arguments);
CommandResult list_hosts(PlacementClient& client, const HostArguments& arguments);

}  // namespace remora::cli
