// `remora volume salvage`, which docs/recovery.md describes. It reads the replicas from their hosts
// with the client's certificate, so no data passes through the placement service.
#pragma once

#include <filesystem>
#include <string>

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

// A dry run ignores `target_name` and `output_path`.
struct SalvageArguments {
  std::string name;
  std::string snapshot_name;  // Empty selects the current content.

  std::string target_name;
  std::string host;  // To which the target volume is attached.
  std::string output_path;
  bool is_dry_run = false;
  bool reads_lost_writes = false;
};

CommandResult salvage_volume(PlacementClient& client, const SalvageArguments& arguments);

}  // namespace remora::cli
