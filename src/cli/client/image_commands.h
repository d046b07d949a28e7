// `remora volume import` and `export`. They attach the volume to `host`, so they run on that host's
// machine. docs/volumes.md describes what a failure leaves behind.
#pragma once

#include <string>

#include "cli/client/placement_client.h"
#include "cli/common/output.h"

namespace remora::cli {

struct ImageArguments {
  std::string name;
  std::string path;
  std::string host;
  std::string format;  // "raw", "qcow2", or empty to go by the file's extension.
  bool may_overwrite = false;
};

CommandResult import_volume(PlacementClient& client, const ImageArguments& arguments);
CommandResult export_volume(PlacementClient& client, const ImageArguments& arguments);

}  // namespace remora::cli
