// The commands that copy between volumes and image files. See docs/backup.md.
#pragma once

#include "client/placement_client.h"
#include "os/command_output.h"
#include "transfer/image_arguments.h"

namespace remora::cli {

struct ExportArguments {
  std::vector<std::string> names_and_paths;  // Alternating.
  std::vector<std::string> base_paths;       // In any order.
  std::string host;
  std::string format;  // "raw", "qcow2", or empty to go by each file's extension.
  bool may_overwrite = false;
};

CommandResult import_volume(PlacementClient& client, const ImageArguments& arguments);
CommandResult restore_volume(PlacementClient& client, const ImageArguments& arguments);
CommandResult export_volumes(PlacementClient& client,
                             const std::filesystem::path& cluster_directory,
                             const ExportArguments& arguments);
CommandResult merge_export(const std::string& path);

}  // namespace remora::cli
