#include "bench/migration.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"

namespace remora::bench {
namespace {

absl::Status check_requests_fail(Connection& connection, Seconds timeout) {
  for (const Operation operation : {Operation::kRead, Operation::kWrite}) {
    REMORA_ASSIGN_OR_RETURN(const bool has_succeeded, connection.probe(operation, timeout));
    if (has_succeeded) {
      return absl::InternalError(fmt::format("a {} succeeded on {} after the switchover",
                                             operation == Operation::kRead ? "read" : "write",
                                             connection.get_uri()));
    }
  }
  return absl::OkStatus();
}

absl::Status check_source_is_fenced(const Session& session, Connection old_connection) {
  REMORA_RETURN_IF_ERROR(check_requests_fail(old_connection, session.get_timeout()));
  absl::StatusOr<Connection> new_connection = session.connect(old_connection.get_uri());
  if (absl::IsUnavailable(new_connection.status())) return absl::OkStatus();
  REMORA_RETURN_IF_ERROR(new_connection.status());
  return check_requests_fail(*new_connection, session.get_timeout());
}

absl::StatusOr<Connection> prepare_destination(Session& session, const std::string& volume_name,
                                               const std::string& destination,
                                               Seconds memory_copy_time) {
  REMORA_ASSIGN_OR_RETURN(const std::string uri,
                          session.get_cluster().request_uri(
                              {"volume", "prepare-migration", volume_name, "--to", destination}));
  REMORA_ASSIGN_OR_RETURN(Connection connection, session.connect(uri));
  REMORA_RETURN_IF_ERROR(session.sleep_for(memory_copy_time));
  return connection;
}

}  // namespace

const std::map<std::string, SwitchoverMode>& get_switchover_modes() {
  static const std::map<std::string, SwitchoverMode> kModes = {
      {"first-write", SwitchoverMode::kFirstWrite},
      {"prepared", SwitchoverMode::kPrepared},
      {"unprepared", SwitchoverMode::kUnprepared}};
  return kModes;
}

std::string get_mode_name(SwitchoverMode mode) {
  return std::ranges::find_if(get_switchover_modes(),
                              [&](const auto& entry) { return entry.second == mode; })
      ->first;
}

absl::StatusOr<Seconds> migrate_instance(Session& session, Instance& instance,
                                         const std::string& destination,
                                         const MigrationOptions& options) {
  const Cluster& cluster = session.get_cluster();
  VirtualMachine& machine = *instance.machine;
  absl::StatusOr<Connection> connection;
  if (options.mode != SwitchoverMode::kUnprepared) {
    connection =
        prepare_destination(session, instance.volume_name, destination, options.memory_copy_time);
    REMORA_RETURN_IF_ERROR(connection.status());
  }

  const Clock::time_point stop_time = Clock::now();
  machine.pause();
  if (options.mode != SwitchoverMode::kFirstWrite) {
    REMORA_ASSIGN_OR_RETURN(
        const std::string uri,
        cluster.request_uri({"volume", "migrate", instance.volume_name, "--to", destination}));
    if (options.mode == SwitchoverMode::kUnprepared) connection = session.connect(uri);
    REMORA_RETURN_IF_ERROR(connection.status());
  }
  REMORA_ASSIGN_OR_RETURN(std::optional<Connection> old_connection,
                          machine.replace_connection(*std::move(connection)));
  machine.resume();
  REMORA_ASSIGN_OR_RETURN(const Seconds pause, machine.wait_for_first_write(stop_time));

  instance.host = destination;
  if (old_connection) {
    REMORA_RETURN_IF_ERROR(check_source_is_fenced(session, *std::move(old_connection)));
  }
  // After a first write, the destination updates the volume record in the background.
  REMORA_RETURN_IF_ERROR(
      session.wait_until("the owner is " + destination, [&]() -> absl::StatusOr<bool> {
        REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                                cluster.get_volume(instance.volume_name));
        return status.owner == destination;
      }));
  return pause;
}

}  // namespace remora::bench
