#include "bench/load/migration.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "bench/load/parallel.h"

namespace remora::bench {
namespace {

constexpr double kMinFrequentWriteRate = 1000;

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

// The steps of one VM's migration. Different objects may run on different threads.
class Migration {
 public:
  Migration(Session& session, Move move, const MigrationOptions& options)
      : session_(session),
        instance_(*move.instance),
        destination_(std::move(move.destination)),
        handle_resume_(std::move(move.handle_resume)),
        options_(options) {}

  absl::Status prepare() {
    if (options_.mode == SwitchoverMode::kUnprepared) return absl::OkStatus();
    REMORA_ASSIGN_OR_RETURN(const std::string uri, request_uri("prepare-migration"));
    REMORA_ASSIGN_OR_RETURN(connection_, session_.connect(uri));
    return session_.sleep_for(options_.memory_copy_time);
  }

  absl::Status switch_over() {
    VirtualMachine& machine = *instance_.machine;
    const Clock::time_point stop_time = Clock::now();
    machine.pause();
    if (options_.mode != SwitchoverMode::kFirstWrite) {
      REMORA_ASSIGN_OR_RETURN(const std::string uri, request_uri("migrate"));
      if (!connection_) {
        REMORA_ASSIGN_OR_RETURN(connection_, session_.connect(uri));
      }
    }
    REMORA_ASSIGN_OR_RETURN(connection_, machine.replace_connection(*std::move(connection_)));
    resume_guest();
    REMORA_ASSIGN_OR_RETURN(pause_, machine.wait_for_first_write(stop_time));
    instance_.host = destination_;
    if (handle_resume_) handle_resume_();
    return absl::OkStatus();
  }

  absl::Status check_fencing() {
    if (!connection_) return absl::OkStatus();
    return check_source_is_fenced(session_, *std::move(connection_));
  }

  // After a first write, the destination updates the volume record in the background.
  absl::Status wait_for_record() {
    return session_.wait_until("the owner is " + destination_, [&]() -> absl::StatusOr<bool> {
      REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                              session_.get_cluster().get_volume(instance_.volume_name));
      return status.owner == destination_;
    });
  }

  Seconds get_pause() const { return pause_; }

 private:
  absl::StatusOr<std::string> request_uri(const std::string& command) const {
    return session_.get_cluster().request_uri(
        {"volume", command, instance_.volume_name, "--to", destination_});
  }

  // The pause ends with a write, so a guest that writes rarely must send one at once.
  void resume_guest() {
    const WorkloadOptions& workload = instance_.workload;
    if (workload.write_rate >= kMinFrequentWriteRate || workload.depth != 0) {
      instance_.machine->resume();
    } else {
      instance_.machine->resume_with_write();
    }
  }

  Session& session_;
  Instance& instance_;
  std::string destination_;
  std::function<void()> handle_resume_;
  const MigrationOptions& options_;
  std::optional<Connection>
      connection_;  // The destination's, and after the switchover the old one.
  Seconds pause_{};
};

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

absl::StatusOr<std::vector<Seconds>> migrate_together(Session& session,
                                                      const std::vector<Move>& moves,
                                                      const MigrationOptions& options) {
  std::vector<Migration> migrations;
  migrations.reserve(moves.size());
  for (const Move& move : moves) migrations.emplace_back(session, move, options);
  for (const auto step :
       {&Migration::prepare, &Migration::switch_over, &Migration::check_fencing}) {
    REMORA_RETURN_IF_ERROR(run_in_parallel(migrations, migrations.size(), step));
  }
  // Sequential: a hypervisor does not run these commands, and a burst of them occupies every core.
  for (Migration& migration : migrations) REMORA_RETURN_IF_ERROR(migration.wait_for_record());
  std::vector<Seconds> pauses(migrations.size());
  std::ranges::transform(migrations, pauses.begin(), &Migration::get_pause);
  return pauses;
}

absl::StatusOr<Seconds> migrate_instance(Session& session, Instance& instance,
                                         const std::string& destination,
                                         const MigrationOptions& options) {
  REMORA_ASSIGN_OR_RETURN(const std::vector<Seconds> pauses,
                          migrate_together(session, {{&instance, destination}}, options));
  return pauses.front();
}

Json summarize_pauses(const Histogram& pauses) {
  return {{"pause_p50_ms", to_milliseconds(pauses.get_percentile(50))},
          {"pause_p99_ms", to_milliseconds(pauses.get_percentile(99))},
          {"pause_max_ms", to_milliseconds(pauses.get_maximum())}};
}

}  // namespace remora::bench
