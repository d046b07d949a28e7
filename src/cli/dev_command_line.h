// Defines the `remora dev` commands and their options.
#pragma once

#include "cli/command_definition.h"
#include "dev/dev_commands.h"

namespace remora::cli {

// `common` and `dev` must outlive the parsing and the command.
void add_dev_commands(CLI::App& app, CommonArguments& common, dev::DevArguments& dev);

}  // namespace remora::cli
