#pragma once

#include "cli/client/image_commands.h"
#include "cli/client/salvage_command.h"
#include "cli/client/volume_list_commands.h"
#include "cli/command_definition.h"

namespace remora::cli {

struct VolumeCommandArguments {
  VolumeArguments volume;
  VolumeFilter filter;
  ImageArguments image;
  ExportArguments exports;
  SalvageArguments salvage;
};

// The options that `volume list` and `top` share.
void add_listing_options(CLI::App& command, std::vector<std::string>& label_selectors,
                         bool& shows_allocated_bytes);

// Defines `remora volume`. `common` and `arguments` outlive the commands.
void add_volume_commands(CLI::App& app, CommonArguments& common, VolumeCommandArguments& arguments);

}  // namespace remora::cli
