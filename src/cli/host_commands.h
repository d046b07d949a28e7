// The `remora host` commands. docs/cli.md lists their JSON fields.
#pragma once

#include <string>

#include "cli/output.h"
#include "cli/placement_client.h"

namespace remora::cli {

struct HostArguments {
  std::string name;
  bool waits = false;
};

// If `arguments.waits`, reports progress on stderr and has no time limit. It then outlasts an
// outage of the placement service, and fails if the host is undrained meanwhile.
CommandResult drain_host(PlacementClient& client, const HostArguments& arguments);
CommandResult undrain_host(PlacementClient& client, const HostArguments& arguments);
CommandResult list_hosts(PlacementClient& client, const HostArguments& arguments);

}  // namespace remora::cli
