// Copies what the surviving replicas of a volume hold. It reads them from their hosts with the
// client's certificate, so no data passes through the placement service.
#pragma once

#include <string>

#include "client/placement_client.h"
#include "recovery/salvage_survey.h"

namespace remora {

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

struct SalvageResult {
  recovery::SalvageSurvey survey;
  BlockSet unreadable_blocks;
  uint64_t salvaged_bytes = 0;
  // An error if etcd may lack the salvage, so that a forced deletion may ignore what the copy
  // lacks.
  absl::Status recording_status{};
};

absl::StatusOr<SalvageResult> run_salvage(PlacementClient& client,
                                          const SalvageArguments& arguments);

}  // namespace remora
