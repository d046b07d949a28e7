// The `remora volume` commands that print summaries: list, resize, limit and label.
#pragma once

#include <string>

#include "cli/client/volume_commands.h"
#include "metadata/labels.h"

namespace remora::cli {

// An empty string selects every volume.
struct VolumeFilter {
  std::string name_prefix;
  std::string owner;
  std::string member_host;
  std::string state;  // One of list_state_names().
  bool is_degraded = false;
  std::vector<std::string> label_selectors;
  bool shows_allocated_bytes = false;
};

std::vector<std::string> list_state_names();
Json make_limits_json(const proto::IoLimits& limits);
// Returns an empty string if there is no limit.
std::string format_limits(const proto::IoLimits& limits);
inline const char* format_zone_policy(bool spreads_over_zones) {
  return spreads_over_zones ? "spread" : "follow";
}

Json make_labels_json(const metadata::Labels& labels);
// Adds `allocated_bytes` to each of `volumes`, and its column to `table`, which has a header.
// Inspects every member of each volume.
absl::Status add_allocated_bytes(PlacementClient& client, Json& volumes, Table& table);

CommandResult list_volumes(PlacementClient& client, const VolumeFilter& filter);
CommandResult resize_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult place_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult label_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult limit_volume(PlacementClient& client, const VolumeArguments& arguments);

}  // namespace remora::cli
