#include "cli/client/snapshot_commands.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include "base/error.h"
#include "config/sizes.h"
#include "metadata/snapshots.h"
#include "transfer/volume_rollback.h"

namespace remora::cli {
namespace {

proto::SnapshotRequest make_request(const proto::SnapshotName& snapshot, const std::string& host) {
  proto::SnapshotRequest request;
  request.set_name(snapshot.volume());
  request.set_snapshot(snapshot.name());
  request.set_host(host);
  return request;
}

Output describe_snapshots(const SnapshotStatuses& snapshots) {
  Output output{.text = format_snapshots(snapshots)};
  output.json["snapshots"] = make_snapshots_json(snapshots);
  return output;
}

Output describe_completion(const proto::SnapshotName& snapshot, std::string_view action) {
  return {{{"volume", snapshot.volume()}, {"name", snapshot.name()}},
          fmt::format("{} snapshot {}@{}.\n", action, snapshot.volume(), snapshot.name())};
}

}  // namespace

Json make_snapshots_json(const SnapshotStatuses& snapshots) {
  Json list = Json::array();
  for (const proto::SnapshotStatus& snapshot : snapshots) {
    list.push_back({{"volume", snapshot.volume()},
                    {"name", snapshot.name()},
                    {"size_bytes", snapshot.size_bytes()},
                    {"retained_bytes",
                     snapshot.has_retained_bytes() ? Json(snapshot.retained_bytes()) : Json()},
                    {"clone_count", snapshot.clone_count()},
                    {"unix_time_us", snapshot.unix_time_us()},
                    {"attached_hosts", snapshot.attached_hosts()},
                    {"is_deleting", snapshot.is_deleting()}});
  }
  return list;
}

std::string format_snapshots(const SnapshotStatuses& snapshots) {
  Table rows{{"SNAPSHOT", "CREATED (UTC)", "SIZE", "RETAINED", "CLONES", "ATTACHED TO"}};
  for (const proto::SnapshotStatus& snapshot : snapshots) {
    rows.push_back(
        {metadata::format_snapshot_name(snapshot.volume(), snapshot.name()) +
             (snapshot.is_deleting() ? " (deleting)" : ""),
         absl::FormatTime("%F %T", absl::FromUnixMicros(snapshot.unix_time_us()),
                          absl::UTCTimeZone()),
         format_size(snapshot.size_bytes()),
         snapshot.has_retained_bytes() ? format_size(snapshot.retained_bytes()) : "unknown",
         std::to_string(snapshot.clone_count()), absl::StrJoin(snapshot.attached_hosts(), ",")});
  }
  return format_table(rows);
}

CommandResult create_snapshots(PlacementClient& client, const SnapshotArguments& arguments) {
  proto::CreateSnapshotsRequest request;
  request.set_request_id(client.draw_id());
  for (const std::string& name : arguments.names) {
    REMORA_ASSIGN_OR_RETURN(*request.add_snapshots(), metadata::parse_snapshot_name(name));
  }
  REMORA_ASSIGN_OR_RETURN(const auto list,
                          client.call_without_late_resend(rpc::kCreateSnapshots, request));
  return describe_snapshots(list.snapshots());
}

CommandResult list_snapshots(PlacementClient& client, const SnapshotArguments& arguments) {
  proto::ListSnapshotsRequest request;
  request.set_name(arguments.volume);
  SnapshotStatuses snapshots;
  do {
    REMORA_ASSIGN_OR_RETURN(const auto page, client.call_idempotent(rpc::kListSnapshots, request));
    snapshots.MergeFrom(page.snapshots());
    request.set_start_after(page.next_start_after());
  } while (!request.start_after().empty());
  return describe_snapshots(snapshots);
}

CommandResult delete_snapshot(PlacementClient& client, const SnapshotArguments& arguments) {
  // The service refuses a deletion that has waited too long for other commands.
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  absl::Status status;
  do {
    status = client.call_once(rpc::kDeleteSnapshot, make_request(arguments.snapshot, "")).status();
  } while (absl::IsUnavailable(status) && get_outcome(status) == ErrorOutcome::kNotApplied &&
           std::chrono::steady_clock::now() < deadline);
  REMORA_RETURN_IF_ERROR(status);
  return describe_completion(arguments.snapshot, "Deleted");
}

CommandResult attach_snapshot(PlacementClient& client, const SnapshotArguments& arguments) {
  const auto request = make_request(arguments.snapshot, arguments.host);
  REMORA_ASSIGN_OR_RETURN(const auto info,
                          client.call_without_late_resend(rpc::kAttachSnapshot, request));
  if (info.nbd_uri().empty()) {
    return absl::AbortedError(fmt::format(
        "host '{}' has not opened the snapshot's sockets; see its log", arguments.host));
  }
  Output output = describe_completion(arguments.snapshot, "Attached");
  output.json.update({{"host", arguments.host},
                      {"nbd_uri", info.nbd_uri()},
                      {"vhost_user_socket", info.vhost_user_socket()}});
  output.text += format_table(
      {{"NBD URI:", info.nbd_uri()}, {"vhost-user socket:", info.vhost_user_socket()}});
  return output;
}

CommandResult detach_snapshot(PlacementClient& client, const SnapshotArguments& arguments) {
  const auto request = make_request(arguments.snapshot, arguments.host);
  REMORA_RETURN_IF_ERROR(client.call_once(rpc::kDetachSnapshot, request).status());
  return describe_completion(arguments.snapshot, "Detached");
}

CommandResult roll_back_volume(PlacementClient& client, const SnapshotArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const uint64_t rewritten_bytes,
                          roll_back_to_snapshot(client, arguments.snapshot));
  Output output = describe_completion(arguments.snapshot, "Rolled back to");
  output.json["rewritten_bytes"] = rewritten_bytes;
  return output;
}

}  // namespace remora::cli
