#include "dev/dev_supervisor.h"

#include <algorithm>
#include <thread>

#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "client/placement_client.h"
#include "os/disk_completion_core.h"
#include "os/files.h"
#include "os/supervision.h"
#include "setup/authority_directory.h"

namespace remora::dev {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 300s;  // Includes preallocation.
constexpr Duration kTerminationGracePeriod = 10s;
// A host with guests first waits for its devices. SIGKILL would close their connections.
constexpr Duration kHostTerminationGracePeriod = 60s;
constexpr Duration kPollInterval = 10ms;

std::string get_notification_name(const std::string& name) { return name + ".notify"; }

absl::StatusOr<LaunchedProcess> launch_process(const DevCluster& cluster, const std::string& name,
                                               SharedDescriptor stored) {
  if (cluster.is_revoked(name)) {
    return absl::FailedPreconditionError(fmt::format(
        "the certificate of {0} is revoked; `remora cluster issue host {0}` creates a new one",
        name));
  }
  LaunchOptions options{.working_directory = cluster.get_run_directory(),
                        .lock_path = cluster.get_lock_path(name),
                        .log_path = cluster.get_log_path(name),
                        .notification_name = get_notification_name(name),
                        .inherited_descriptor = std::move(stored)};
  REMORA_RETURN_IF_ERROR(exclude_thread_cores(cluster.get_reserved_cores()));
  if (name == kEtcdName) {
    avoid_disk_completion_core();  // The daemons do this themselves.
    options.arguments = {"etcd", "--config-file", cluster.get_config_path(name)};
  } else {
    options.arguments = make_daemon_arguments(is_host_name(name) ? "node" : "placement",
                                              cluster.get_config_path(name));
  }
  fs::create_directories(options.working_directory);
  fs::create_directories(options.log_path.parent_path());
  const fs::path data_directory = cluster.get_data_directory(name);
  fs::create_directories(data_directory.parent_path());
  // Stores whose inodes share a block wait for each other's syncs; see journal/tail-latency.md.
  spread_subdirectories(data_directory.parent_path());
  fs::create_directory(data_directory);
  return LaunchedProcess::launch(options);
}

absl::Status start_concurrently(const DevCluster& cluster, const std::vector<std::string>& names,
                                StoredDescriptors stored = {}) {
  std::vector<LaunchedProcess> processes;
  for (const std::string& name : names) {
    REMORA_ASSIGN_OR_RETURN(LaunchedProcess process,
                            launch_process(cluster, name, std::move(stored[name])));
    processes.push_back(std::move(process));
  }
  for (size_t index = 0; index < names.size(); ++index) {
    if (absl::Status status = processes[index].wait_until_ready(kStartTimeout); !status.ok()) {
      return {status.code(), names[index] + " " + std::string(status.message())};
    }
  }
  return absl::OkStatus();
}

absl::Status start_etcd(const DevCluster& cluster) {
  REMORA_ASSIGN_OR_RETURN(const std::string address, cluster.get_listen_address(kEtcdName));
  REMORA_RETURN_IF_ERROR(start_concurrently(cluster, {kEtcdName}));
  return setup::AuthorityDirectory(cluster.get_directory(), {.etcd_endpoints = {address}})
      .restore_etcd_access()
      .status();
}

absl::StatusOr<StoredDescriptors> stop_concurrently(const DevCluster& cluster,
                                                    const std::vector<std::string>& names) {
  std::vector<Process> processes;
  std::map<std::string, std::unique_ptr<NotificationSocket>> notification_sockets;
  for (const std::string& name : names) {
    REMORA_ASSIGN_OR_RETURN(std::optional<Process> process, cluster.find_process(name));
    if (!process) continue;
    processes.push_back(*std::move(process));
    // A full file system must not prevent a stop.
    auto socket =
        NotificationSocket::create(cluster.get_run_directory() / get_notification_name(name));
    if (socket.ok()) notification_sockets[name] = *std::move(socket);
  }
  const bool has_host = std::ranges::any_of(names, is_host_name);
  REMORA_RETURN_IF_ERROR(terminate_processes(
      processes, has_host ? kHostTerminationGracePeriod : kTerminationGracePeriod));
  StoredDescriptors stored;
  for (const auto& [name, socket] : notification_sockets)
    stored[name] = socket->receive_stored_descriptor();
  return stored;
}

absl::Status check_hosts_are_up(PlacementClient& client, const std::vector<std::string>& names) {
  REMORA_RETURN_IF_ERROR(client.find_leader());
  for (const std::string& name : names) {
    if (!is_host_name(name)) continue;
    REMORA_ASSIGN_OR_RETURN(const proto::HostStatus host, client.get_host_status(name));
    if (!host.is_up()) {
      return absl::UnavailableError("the placement service does not report " + name + " as up");
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<FileDescriptor>> lock_processes(const DevCluster& cluster,
                                                           std::vector<std::string> names) {
  std::ranges::sort(names);  // One order for all commands prevents deadlock.
  std::vector<FileDescriptor> locks;
  for (const std::string& name : names) {
    REMORA_ASSIGN_OR_RETURN(locks.emplace_back(), lock_file(cluster.get_config_path(name)));
  }
  return locks;
}

absl::Status start_processes(const DevCluster& cluster, const std::vector<std::string>& names,
                             StoredDescriptors stored) {
  if (const auto& directory = cluster.get_external_socket_directory(); !directory.empty()) {
    REMORA_RETURN_IF_ERROR(create_private_directory(directory));
  }
  // etcd starts first, because its clients back off after a refused connection.
  std::vector<std::string> daemons = names;
  if (std::erase(daemons, kEtcdName) != 0) REMORA_RETURN_IF_ERROR(start_etcd(cluster));
  return start_concurrently(cluster, daemons, std::move(stored));
}

absl::StatusOr<StoredDescriptors> stop_processes(const DevCluster& cluster,
                                                 const std::vector<std::string>& names) {
  // etcd stops last, because it waits for its clients' open calls.
  std::vector<std::string> daemons = names;
  const bool stops_etcd = std::erase(daemons, kEtcdName) != 0;
  absl::StatusOr<StoredDescriptors> stored = stop_concurrently(cluster, daemons);
  if (stops_etcd) REMORA_RETURN_IF_ERROR(stop_concurrently(cluster, {kEtcdName}).status());
  return stored;
}

absl::Status stop_all_processes(const DevCluster& cluster) {
  REMORA_RETURN_IF_ERROR(stop_processes(cluster, cluster.get_process_names()).status());
  if (const auto& directory = cluster.get_external_socket_directory(); !directory.empty()) {
    // Refuses a directory that another user has created under this name.
    REMORA_RETURN_IF_ERROR(create_private_directory(directory));
    fs::remove_all(directory);
  }
  return absl::OkStatus();
}

absl::Status wait_until_hosts_are_up(const DevCluster& cluster,
                                     const std::vector<std::string>& names, Duration timeout) {
  REMORA_ASSIGN_OR_RETURN(PlacementClient client,
                          PlacementClient::create(cluster.get_directory(), Duration::zero()));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    absl::Status status = check_hosts_are_up(client, names);
    if (!absl::IsUnavailable(status) || std::chrono::steady_clock::now() > deadline) return status;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace remora::dev
