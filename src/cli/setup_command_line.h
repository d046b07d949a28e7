#pragma once

#include "cli/command_definition.h"

namespace remora::cli {

// Defines `remora cluster` and `remora join`. `common` outlives the commands.
void add_setup_commands(CLI::App& app, CommonArguments& common);

}  // namespace remora::cli
