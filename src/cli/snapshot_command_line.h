#pragma once

#include "cli/client/snapshot_commands.h"
#include "cli/command_definition.h"

namespace remora::cli {

// Defines `remora snapshot`, and adds `rollback` to the existing `remora volume`. `common` and
// `arguments` outlive the commands.
void add_snapshot_commands(CLI::App& app, CommonArguments& common, SnapshotArguments& arguments);

}  // namespace remora::cli
