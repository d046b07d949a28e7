#include "dev/dev_commands.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <csignal>
#include <functional>
#include <set>

#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "config/daemon_config.h"
#include "dev/dev_supervisor.h"
#include "dev/status_page_check.h"
#include "os/files.h"

namespace remora::dev {
namespace {

namespace fs = std::filesystem;

constexpr Duration kClusterReadyTimeout = 30s;
constexpr Duration kRestartVisibilityTimeout = 3s;

CommandResult describe_processes(const DevCluster& cluster, const std::vector<std::string>& names) {
  Json processes = Json::array();
  std::string note;
  Table rows{{"NAME", "STATE", "PID", "ADDRESS", "DATA DIRECTORY"}};
  for (const std::string& name : names) {
    REMORA_ASSIGN_OR_RETURN(const std::optional<Process> process, cluster.find_process(name));
    const char* state = "stopped";
    if (process) state = process->is_paused() ? "paused" : "running";
    // A wrong configuration file must not hide the processes.
    const std::string address = cluster.get_listen_address(name).value_or("");
    const std::string http_address = cluster.get_http_address(name).value_or("");
    if (name == kPlacementName && process && !process->is_paused()) {
      note = is_status_page_served(http_address)
                 ? fmt::format("\nStatus page: http://{}/\n", http_address)
                 : fmt::format("\nThe status page is not served; see {}\n",
                               cluster.get_log_path(name).string());
    }
    const std::string data_directory = cluster.get_data_directory(name);
    processes.push_back({{"name", name},
                         {"state", state},
                         {"pid", process ? Json(process->get_pid()) : Json()},
                         {"listen_address", make_string_or_null(address)},
                         {"http_address", make_string_or_null(http_address)},
                         {"data_directory", data_directory},
                         {"config_path", cluster.get_config_path(name).string()},
                         {"log_path", cluster.get_log_path(name).string()}});
    rows.push_back(
        {name, state, process ? std::to_string(process->get_pid()) : "-", address, data_directory});
  }
  return Output{{{"processes", std::move(processes)}}, format_table(rows) + note};
}

CommandResult describe_cluster(const DevCluster& cluster) {
  return describe_processes(cluster, cluster.get_process_names());
}

absl::Status check_process_is_stopped(const DevCluster& cluster, const std::string& name,
                                      std::string_view remedy) {
  REMORA_ASSIGN_OR_RETURN(const std::optional<Process> process, cluster.find_process(name));
  if (!process) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} of the cluster in {} is running (pid {}); run `remora dev {}` first", name,
                  cluster.get_directory().string(), process->get_pid(), remedy));
}

// Excludes other commands that create or start a cluster in `directory`.
absl::StatusOr<FileDescriptor> create_and_lock_directory(const fs::path& directory) {
  fs::create_directories(directory);
  return lock_file(directory);
}

absl::StatusOr<DevCluster> open_or_create_cluster(const fs::path& directory,
                                                  const DevOptions& options) {
  absl::StatusOr<DevCluster> cluster = DevCluster::open(directory);
  if (absl::IsNotFound(cluster.status())) return create_dev_cluster(directory, options);
  if (cluster.ok()) REMORA_RETURN_IF_ERROR(check_dev_options(*cluster, options));
  return cluster;
}

// Checks every name before any process is affected.
absl::StatusOr<DevCluster> open_cluster_for(const fs::path& directory,
                                            const std::vector<std::string>& names) {
  REMORA_ASSIGN_OR_RETURN(DevCluster cluster, DevCluster::open(directory));
  std::set<std::string> unique_names;
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(cluster.validate_process_name(name));
    if (!unique_names.insert(name).second) {
      return absl::InvalidArgumentError(name + " is given twice");
    }
  }
  return cluster;
}

enum class StoppedProcessPolicy : uint8_t { kSkip, kFail };

CommandResult signal_processes(const fs::path& directory, const std::vector<std::string>& names,
                               StoppedProcessPolicy policy,
                               const std::function<absl::Status(const Process&)>& send_signal) {
  REMORA_ASSIGN_OR_RETURN(const DevCluster cluster, open_cluster_for(directory, names));
  std::vector<Process> processes;
  for (const std::string& name : names) {
    REMORA_ASSIGN_OR_RETURN(std::optional<Process> process, cluster.find_process(name));
    if (process) {
      processes.push_back(*std::move(process));
    } else if (policy == StoppedProcessPolicy::kFail) {
      return absl::FailedPreconditionError(
          fmt::format("{0} is not running; start it with `remora dev restart {0}`", name));
    }
  }
  for (const Process& process : processes) REMORA_RETURN_IF_ERROR(send_signal(process));
  return describe_processes(cluster, names);
}

bool is_running(const DevCluster& cluster, const std::string& name) {
  const absl::StatusOr<std::optional<Process>> process = cluster.find_process(name);
  return process.ok() && process->has_value() && !(*process)->is_paused();
}

}  // namespace

CommandResult initialize_cluster(const fs::path& directory, const DevArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, create_and_lock_directory(directory));
  if (DevCluster::open(directory).ok()) {
    return absl::AlreadyExistsError(directory.string() + " already holds a dev cluster");
  }
  REMORA_ASSIGN_OR_RETURN(const DevCluster cluster,
                          create_dev_cluster(directory, arguments.options));
  return describe_cluster(cluster);
}

CommandResult start_cluster(const fs::path& directory, const DevArguments& arguments) {
  REMORA_RETURN_IF_ERROR(
      check_reservable_cores(arguments.options.reserved_cores.value_or(CoreSet())));
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, create_and_lock_directory(directory));
  REMORA_ASSIGN_OR_RETURN(const DevCluster cluster,
                          open_or_create_cluster(directory, arguments.options));
  std::vector<std::string> names = cluster.get_process_names();
  std::erase_if(names, [&](const std::string& name) { return cluster.is_revoked(name); });
  REMORA_ASSIGN_OR_RETURN(const auto process_locks, lock_processes(cluster, names));
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(check_process_is_stopped(cluster, name, "down"));
  }

  absl::Cleanup rollback = [&] {
    if (const absl::Status status = stop_all_processes(cluster); !status.ok()) print_error(status);
  };
  REMORA_RETURN_IF_ERROR(start_processes(cluster, names));
  REMORA_RETURN_IF_ERROR(wait_until_hosts_are_up(cluster, names, kClusterReadyTimeout));
  std::move(rollback).Cancel();
  return describe_cluster(cluster);
}

CommandResult stop_cluster(const fs::path& directory, const DevArguments& /*arguments*/) {
  REMORA_ASSIGN_OR_RETURN(const DevCluster cluster, DevCluster::open(directory));
  REMORA_RETURN_IF_ERROR(stop_all_processes(cluster));
  REMORA_ASSIGN_OR_RETURN(Output output, describe_cluster(cluster));
  output.text = fmt::format("The cluster in {} is stopped.\n", cluster.get_directory().string());
  return output;
}

CommandResult show_cluster(const fs::path& directory, const DevArguments& /*arguments*/) {
  REMORA_ASSIGN_OR_RETURN(const DevCluster cluster, DevCluster::open(directory));
  return describe_cluster(cluster);
}

CommandResult kill_processes(const fs::path& directory, const DevArguments& arguments) {
  return signal_processes(directory, arguments.names, StoppedProcessPolicy::kSkip, &Process::kill);
}

CommandResult pause_processes(const fs::path& directory, const DevArguments& arguments) {
  return signal_processes(directory, arguments.names, StoppedProcessPolicy::kFail, &Process::pause);
}

CommandResult resume_processes(const fs::path& directory, const DevArguments& arguments) {
  return signal_processes(directory, arguments.names, StoppedProcessPolicy::kFail,
                          [](const Process& process) { return process.send_signal(SIGCONT); });
}

CommandResult restart_processes(const fs::path& directory, const DevArguments& arguments) {
  const std::vector<std::string>& names = arguments.names;
  REMORA_ASSIGN_OR_RETURN(const DevCluster cluster, open_cluster_for(directory, names));
  REMORA_ASSIGN_OR_RETURN(const auto locks, lock_processes(cluster, names));
  REMORA_ASSIGN_OR_RETURN(StoredDescriptors stored, stop_processes(cluster, names));
  REMORA_RETURN_IF_ERROR(start_processes(cluster, names, std::move(stored)));
  // Lets the caller's next command use the restarted hosts. The restart has succeeded even if the
  // placement service cannot see them, as in a partition.
  if (is_running(cluster, kEtcdName) && is_running(cluster, kPlacementName)) {
    const absl::Status status = wait_until_hosts_are_up(cluster, names, kRestartVisibilityTimeout);
    if (!status.ok()) print_diagnostic("remora: warning: " + std::string(status.message()));
  }
  return describe_processes(cluster, names);
}

CommandResult wipe_hosts(const fs::path& directory, const DevArguments& arguments) {
  const std::vector<std::string>& names = arguments.names;
  REMORA_ASSIGN_OR_RETURN(const DevCluster cluster, open_cluster_for(directory, names));
  REMORA_ASSIGN_OR_RETURN(const auto locks, lock_processes(cluster, names));
  for (const std::string& name : names) {
    if (!is_host_name(name)) {
      return absl::InvalidArgumentError(name + " is not a host; only a host's data can be wiped");
    }
    REMORA_RETURN_IF_ERROR(check_process_is_stopped(cluster, name, "kill " + name));
    // Detects a daemon that was started directly, with `remora node`.
    REMORA_ASSIGN_OR_RETURN(const NodeConfig config,
                            load_node_config(cluster.get_config_path(name)));
    REMORA_RETURN_IF_ERROR(check_host_is_stopped(config));
  }
  std::string text;
  for (const std::string& name : names) {
    // The directory itself stays, because it may be a mount point or a symbolic link.
    const fs::path data_directory = cluster.get_data_directory(name);
    fs::create_directories(data_directory);
    for (const auto& entry : fs::directory_iterator(data_directory)) fs::remove_all(entry);
    text += fmt::format("Deleted the data of {}.\n", name);
  }
  REMORA_ASSIGN_OR_RETURN(Output output, describe_processes(cluster, names));
  output.text = text;
  return output;
}

}  // namespace remora::dev
