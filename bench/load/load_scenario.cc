#include "bench/load/load_scenario.h"

#include <unistd.h>

#include <filesystem>

#include "base/status_macros.h"
#include "bench/load/state_file.h"
#include "bench/load/text_report.h"
#include "os/interrupt.h"

namespace remora::bench {
namespace {

// One per connection.
using Machines = std::vector<VirtualMachine*>;

absl::StatusOr<Connection> connect_target(const Session& session, const Target& target) {
  if (!target.uri.empty()) return session.connect(target.uri);
  const Cluster& cluster = session.get_cluster();
  REMORA_ASSIGN_OR_RETURN(const VolumeStatus status, cluster.get_volume(target.volume_name));
  if (status.owner.empty()) {
    return absl::FailedPreconditionError("volume " + target.volume_name + " is not attached");
  }
  // Attaching to the current owner changes nothing and returns the URI.
  REMORA_ASSIGN_OR_RETURN(
      const std::string uri,
      cluster.request_uri({"volume", "attach", target.volume_name, "--host", status.owner}));
  return session.connect(uri);
}

absl::Status execute_command(const Session& session, VirtualMachine& machine,
                             const std::string& command) {
  const std::string attach_prefix = "attach ";
  if (command == "pause") {
    machine.pause();
  } else if (command == "resume") {
    machine.resume();
  } else if (command.starts_with(attach_prefix)) {
    REMORA_ASSIGN_OR_RETURN(Connection connection,
                            session.connect(command.substr(attach_prefix.size())));
    REMORA_RETURN_IF_ERROR(machine.replace_connection(std::move(connection)).status());
  } else {
    return absl::InvalidArgumentError("unknown command `" + command +
                                      "`; expected `pause`, `attach URI` or `resume`");
  }
  return machine.get_status();
}

absl::Status serve_commands(Session& session, const Machines& machines) {
  while (true) {
    REMORA_ASSIGN_OR_RETURN(const std::string command, session.read_command("ok"));
    for (VirtualMachine* machine : machines) {
      REMORA_RETURN_IF_ERROR(execute_command(session, *machine, command));
    }
  }
}

absl::Status start_workloads(const Machines& machines, WorkloadOptions workload) {
  workload.scale_rates(1 / static_cast<double>(machines.size()));
  for (VirtualMachine* machine : machines) {
    REMORA_RETURN_IF_ERROR(machine->start_workload(workload));
    ++workload.seed;
  }
  return absl::OkStatus();
}

absl::Status run_workload(Session& session, const Machines& machines, const LoadOptions& options) {
  if (options.is_prefilled) {
    session.get_monitor().start_unmeasured_phase("prefill");
    REMORA_RETURN_IF_ERROR(session.prefill(*machines.front(), options.workload));
  }
  session.prefault_heaps();
  if (options.is_waiting_for_start) REMORA_RETURN_IF_ERROR(session.read_command("ok").status());
  session.get_monitor().start_measured_phase("load");
  REMORA_RETURN_IF_ERROR(start_workloads(machines, options.workload));
  const absl::Status status = options.is_interactive ? serve_commands(session, machines)
                                                     : session.sleep_for(options.duration);
  if (!absl::IsCancelled(status)) REMORA_RETURN_IF_ERROR(status);
  clear_interrupt();
  REMORA_RETURN_IF_ERROR(session.stop_workloads());
  if (options.is_read_back_skipped) return absl::OkStatus();
  return session.read_back(*machines.front(), options.workload);
}

}  // namespace

absl::Status run_load(Session& session, const LoadOptions& options) {
  const std::string& state_path = options.target.state_path;
  REMORA_ASSIGN_OR_RETURN(Connection connection, connect_target(session, options.target));
  const uint64_t size_bytes = connection.get_size_bytes();
  REMORA_RETURN_IF_ERROR(Workload::create(options.workload, size_bytes, Clock::now()).status());
  VolumeSnapshot snapshot = make_empty_snapshot(size_bytes);
  if (std::error_code error; std::filesystem::exists(state_path, error)) {
    REMORA_ASSIGN_OR_RETURN(snapshot, read_state_file(state_path, size_bytes));
  } else if (!state_path.empty()) {
    // An unwritable path must fail before the volume changes.
    REMORA_RETURN_IF_ERROR(write_state_file(state_path, snapshot));
  }
  VolumeModel& model = session.add_model(snapshot);
  const std::string uri = connection.get_uri();
  Machines machines = {&session.add_machine(kDatabaseGroup, std::move(connection), model)};
  for (int index = 1; index < options.connection_count; ++index) {
    REMORA_ASSIGN_OR_RETURN(connection, session.connect(uri));
    machines.push_back(
        &session.add_machine(kDatabaseGroup, std::move(connection), model, {machines.size()}));
  }
  absl::Status status = run_workload(session, machines, options);
  status.Update(session.stop_workloads());
  if (!state_path.empty()) status.Update(write_state_file(state_path, model.take_snapshot()));
  return status;
}

absl::Status run_verify(Session& session, const VerifyOptions& options) {
  REMORA_ASSIGN_OR_RETURN(Connection connection, connect_target(session, options.target));
  REMORA_ASSIGN_OR_RETURN(const VolumeSnapshot snapshot,
                          read_state_file(options.target.state_path, connection.get_size_bytes()));
  VirtualMachine& machine =
      session.add_machine(kDatabaseGroup, std::move(connection), session.add_model(snapshot));
  return session.read_back(machine, options.coverage);
}

}  // namespace remora::bench
