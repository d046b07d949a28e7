// `remora volume export`. See docs/backup.md.
#pragma once

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

struct ExportArguments {
  std::vector<std::string> names_and_paths;  // Alternating.
  std::vector<std::string> base_paths;       // In any order.
  std::string host;
  std::string format;  // "raw", "qcow2", or empty to go by each file's extension.
  bool may_overwrite = false;
};

CommandResult export_volumes(PlacementClient& client,
                             const std::filesystem::path& cluster_directory,
                             const ExportArguments& arguments);
// Replaces an incremental export by a full one, which its overlays still accept as their base.
CommandResult merge_export(const std::string& path);

}  // namespace remora::cli
