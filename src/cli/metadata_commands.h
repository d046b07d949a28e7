// `remora metadata backup` and `recover`. They work without the placement service, whose
// configuration gives them etcd's endpoints and a certificate. See docs/recovery.md.
#pragma once

#include "cli/command_definition.h"

namespace remora::cli {

// `common` outlives the commands.
void add_metadata_commands(CLI::App& app, CommonArguments& common);

}  // namespace remora::cli
