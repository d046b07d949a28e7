// Defines the `remora host` commands and their options.
#pragma once

#include "cli/command_definition.h"
#include "cli/host_commands.h"

namespace remora::cli {

// `common` and `host` must outlive the parsing and the command.
void add_host_commands(CLI::App& app, CommonArguments& common, HostArguments& host);

}  // namespace remora::cli
