// Defines the `remora host` commands and their options.
#pragma once

#include "cli/client/copy_commands.h"
#include "cli/client/host_commands.h"
#include "cli/command_definition.h"

namespace remora::cli {

// `common` and `host` must outlive the parsing and the command.
void add_host_commands(CLI::App& app, CommonArguments& common, HostArguments& host);
void add_copy_commands(CLI::App& app, CommonArguments& common, CopyArguments& copies);

}  // namespace remora::cli
