#pragma once

#include "cli/command_definition.h"
#include "cli/image_commands.h"
#include "cli/volume_list_commands.h"

namespace remora::cli {

struct VolumeCommandArguments {
  VolumeArguments volume;
  VolumeFilter filter;
  ImageArguments image;
};

// Defines `remora volume`. `common` and `arguments` outlive the commands.
void add_volume_commands(CLI::App& app, CommonArguments& common, VolumeCommandArguments& arguments);

}  // namespace remora::cli
