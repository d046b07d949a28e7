// `remora volume salvage`, which docs/recovery.md describes.
#pragma once

#include "os/command_output.h"
#include "transfer/volume_salvage.h"

namespace remora::cli {

CommandResult salvage_volume(PlacementClient& client, const SalvageArguments& arguments);

}  // namespace remora::cli
