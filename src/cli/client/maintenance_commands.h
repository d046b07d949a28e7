// `remora host maintenance`, `host remove` and `host plan`. docs/cli.md lists their JSON fields.
#pragma once

#include "cli/client/host_commands.h"

namespace remora::cli {

// These two wait like drain_host(). After a timeout they have a result, and fail nonetheless.
CommandResult change_maintenance(PlacementClient& client, const HostArguments& arguments);
CommandResult remove_host(PlacementClient& client, const HostArguments& arguments);

CommandResult plan_maintenance(PlacementClient& client, const HostArguments& arguments);
Output describe_plan(const proto::MaintenancePlan& plan);

}  // namespace remora::cli
