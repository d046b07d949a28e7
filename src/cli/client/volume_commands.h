// The `remora volume` commands. docs/cli.md lists their JSON fields.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

// Each command uses the fields that its options set.
struct VolumeArguments {
  std::string name;
  std::string host;
  proto::SnapshotName parent;
  uint64_t size_bytes = 0;
  bool is_forced = false;
  std::vector<std::string> labels;
  std::vector<std::string> removed_label_keys;
  std::optional<uint64_t> iops;
  std::optional<uint64_t> bytes_per_second;
  bool spreads_over_zones = false;
};

const char* get_member_role_name(proto::Role role);

// Creates a clone if `arguments.parent` is set.
CommandResult create_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult flatten_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult delete_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult attach_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult detach_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult prepare_migration(PlacementClient& client, const VolumeArguments& arguments);
CommandResult migrate_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult abort_migration(PlacementClient& client, const VolumeArguments& arguments);
CommandResult show_volume(PlacementClient& client, const VolumeArguments& arguments);
CommandResult verify_volume(PlacementClient& client, const VolumeArguments& arguments);

}  // namespace remora::cli
