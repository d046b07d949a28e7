// `remora snapshot` and `remora volume rollback`.
#pragma once

#include "client/placement_client.h"
#include "os/command_output.h"
#include "proto/snapshots.pb.h"

namespace remora::cli {

struct SnapshotArguments {
  proto::SnapshotName snapshot;
  std::vector<std::string> names;  // Of a creation, each as VOLUME@SNAPSHOT.
  std::string volume;              // Of a receive, or of a listing, where empty selects all.
  std::string host;
  std::string base_name;  // Of an incremental send.
};

using SnapshotStatuses = google::protobuf::RepeatedPtrField<proto::SnapshotStatus>;

Json make_snapshots_json(const SnapshotStatuses& snapshots);
std::string format_snapshots(const SnapshotStatuses& snapshots);

CommandResult create_snapshots(PlacementClient& client, const SnapshotArguments& arguments);
CommandResult list_snapshots(PlacementClient& client, const SnapshotArguments& arguments);
CommandResult delete_snapshot(PlacementClient& client, const SnapshotArguments& arguments);
CommandResult attach_snapshot(PlacementClient& client, const SnapshotArguments& arguments);
CommandResult detach_snapshot(PlacementClient& client, const SnapshotArguments& arguments);
CommandResult roll_back_volume(PlacementClient& client, const SnapshotArguments& arguments);

}  // namespace remora::cli
