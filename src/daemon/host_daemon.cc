#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "base/thread_creation.h"
#include "base/thread_priority.h"
#include "config/daemon_config.h"
#include "daemon/config_check.h"
#include "daemon/core_wait_monitor.h"
#include "daemon/daemon.h"
#include "daemon/daemon_monitoring.h"
#include "daemon/daemons.h"
#include "daemon/device_probe.h"
#include "daemon/file_data_directory.h"
#include "daemon/process_lock.h"
#include "daemon/reactor_threads.h"
#include "daemon/stop_postponement.h"
#include "daemon/watermark_file.h"
#include "frontend/exporter/keeper_supervisor.h"
#include "frontend/exporter/legacy_connections.h"
#include "frontend/exporter/socket_export.h"
#include "frontend/exporter/socket_exporter.h"
#include "monitoring/host_content.h"
#include "network/sockets.h"
#include "os/address_space_holder.h"
#include "os/background_log.h"
#include "os/process.h"
#include "os/release_queue.h"
#include "os/supervision.h"

namespace remora {
namespace {

std::vector<std::unique_ptr<StoppableDataDirectory>> create_data_directories(
    const NodeConfig& config, const std::vector<Reactor*>& io_reactors) {
  std::vector<std::unique_ptr<StoppableDataDirectory>> directories;
  for (const DeviceConfig& device : config.devices) {
    Reactor& store_reactor =
        *io_reactors[get_store_thread_index(directories.size(), io_reactors.size())];
    directories.push_back(create_file_data_directory(store_reactor, device, config.store));
  }
  return directories;
}

// A crash leaves them, and an attachment may end before the next start. Does nothing in a directory
// with another daemon's lock file: its sockets also refuse connections between bind() and listen().
void remove_stale_guest_sockets(const std::filesystem::path& lock_path) {
  using std::filesystem::directory_iterator;
  // Listed first, because a daemon creates its lock file before any socket.
  const std::vector<std::filesystem::path> paths(directory_iterator(lock_path.parent_path()), {});
  for (const auto& entry : directory_iterator(lock_path.parent_path())) {
    const std::string name = entry.path().filename();
    if (name.starts_with('.') && name.ends_with(".lock") && name != lock_path.filename()) return;
  }
  for (const std::filesystem::path& path : paths) {
    if (path.native().ends_with(SocketExport::kNbdSuffix) ||
        path.native().ends_with(SocketExport::kVhostUserSuffix))
      remove_stale_socket(path);
  }
}

// Sets the members of `options` that depend on the lock.
absl::StatusOr<ProcessLock> lock_socket_directory(const NodeConfig& config, uint64_t process_id,
                                                  NodeOptions& options) {
  auto path =
      std::filesystem::path(config.socket_directory) / ("." + config.node.host_name + ".lock");
  REMORA_ASSIGN_OR_RETURN(ProcessLock lock, acquire_process_lock(path, process_id));
  options.process_ids = lock.ids;
  if (lock.ids.current == 0) return lock;
  remove_stale_guest_sockets(path);
  REMORA_ASSIGN_OR_RETURN(options.acknowledged_watermarks,
                          map_watermark_file<StoreWatermark>(path.replace_extension("watermarks"),
                                                             config.devices.size()));
  REMORA_ASSIGN_OR_RETURN(
      options.restart_proofs,
      map_watermark_file<RestartProof>(path.replace_extension("proofs"), config.devices.size()));
  return lock;
}

// A failure costs only the connections, like a crash.
RestartState receive_connections(const SharedDescriptor& inherited) {
  if (!inherited) return {};
  absl::StatusOr<RestartState> state = unpack_restart_state(*inherited);
  if (state.ok()) return *std::move(state);
  spdlog::error("cannot continue the guests' connections: {}",
                std::string(state.status().message()));
  return {};
}

// Returns the descriptor for the next daemon, or null.
SharedDescriptor pack_connections(SocketExporter& exporter) {
  const absl::StatusOr<SharedDescriptor> descriptor = exporter.pack_suspended_connections();
  if (descriptor.ok()) return *descriptor;
  spdlog::warn("closing the guests' connections: {}", std::string(descriptor.status().message()));
  return nullptr;
}

// The supervisor keeps `connections`, which may be null, for the next daemon.
void store_connections(const SharedDescriptor& connections) {
  if (!connections) return;
  if (const absl::Status status = store_descriptor(connections); !status.ok())
    spdlog::warn("closing the guests' connections: {}", std::string(status.message()));
}

absl::StatusOr<std::unique_ptr<Daemon>> create_host_daemon(const NodeConfig& config) {
  // Every later thread and process inherits this affinity.
  REMORA_RETURN_IF_ERROR(check_reservable_cores(config.reserved_cores));
  REMORA_RETURN_IF_ERROR(exclude_thread_cores(config.reserved_cores));
  // A reload at the limit of processes must not end the guests' connections.
  const absl::Status holder_status = start_address_space_holder().status();
  auto daemon = Daemon::create(config.node.host_name, config.daemon, "control", /*is_host=*/true);
  if (!holder_status.ok()) {
    spdlog::warn("{}; guests will wait longer after a crash or restart of this daemon",
                 std::string(holder_status.message()));
  }
  return daemon;
}

std::vector<DataDirectory*> get_directory_pointers(const auto& directories) {
  std::vector<DataDirectory*> pointers(directories.size());
  std::ranges::transform(directories, pointers.begin(),
                         [](const auto& directory) { return directory.get(); });
  return pointers;
}

// `connections` holds the guests' connections whenever neither the exporter nor the supervisor
// does.
absl::Status serve_host(const std::filesystem::path& config_path, SharedDescriptor& connections) {
  const bool is_planned_restart = connections && !SharedState::is_handle(*connections);
  REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path));
  // A second daemon would otherwise count a boot, and take the attachments of the first.
  if (!is_planned_restart) REMORA_RETURN_IF_ERROR(check_host_is_stopped(config));
  const CoreSet initial_cores = get_thread_cores();
  REMORA_ASSIGN_OR_RETURN(const auto daemon, create_host_daemon(config));
  Reactor& reactor = daemon->get_reactor();
  std::filesystem::create_directories(config.socket_directory);
  REMORA_ASSIGN_OR_RETURN(
      const auto threads,
      ReactorThreads::create(reactor, daemon->get_network(), config.io_thread_count,
                             config.devices.size(), config.reserved_cores));
  // The callbacks of pending requests are destroyed on the reactors of `threads`.
  const absl::Cleanup disconnect_etcd = [&] { daemon->disconnect_etcd(); };
  const std::vector<Reactor*> io_reactors = threads->get_io_reactors();
  auto directories = create_data_directories(config, io_reactors);
  const auto directory_pointers = get_directory_pointers(directories);
  NodeOptions options = config.node;
  CoreWaitMonitor core_wait_monitor(read_loop_thread_usages, config.reserved_cores,
                                    ElevatedPriority().is_real_time_permitted());
  options.poll_core_wait = [&] { return core_wait_monitor.poll_core_wait(reactor.get_time()); };
  REMORA_ASSIGN_OR_RETURN(const ProcessLock process_lock,
                          lock_socket_directory(config, reactor.draw_random(), options));
  auto [suspended, store_handle] = receive_connections(connections);
  suspended.merge(take_kept_attachments(config.socket_directory, config.node.host_name));
  REMORA_ASSIGN_OR_RETURN(const auto keeper,
                          KeeperSupervisor::create(config.socket_directory, config.node.host_name,
                                                   std::move(store_handle)));
  SocketExporter exporter(config.socket_directory, keeper->get_store(), std::move(suspended));
  REMORA_RETURN_IF_ERROR(exporter.load_connections());
  auto node = std::make_unique<Node>(threads->get_node_threads(), daemon->get_etcd(),
                                     directory_pointers, exporter, options);
  threads->start_threads([&](size_t index) { node->destroy_thread_state(index); });
  using enum Node::StartKind;
  node->start(is_planned_restart ? kPlannedRestart : kBoot, [&](const absl::Status& status) {
    // Connections of an unknown volume continue only if a record has named their attachment.
    if (status.ok()) exporter.close_suspended_connections(VolumeId());
    daemon->finish_start(status);
  });
  auto monitoring_server = std::make_unique<DaemonMonitoring>(reactor, config.daemon, [&] {
    return monitoring::create_host_content(std::bind_front(&Node::collect_statistics, node.get()));
  });
  DeviceProbe probe(reactor, *node, [&] { reactor.stop(); });
  run_until_stop_or_reload(*daemon, probe, config, config_path);
  begin_stop(*daemon, probe, exporter);

  bool is_stopped = false;
  const auto finish_stop = [&] {
    is_stopped = true;
    reactor.stop();
  };
  // A device may begin to hang after the probe.
  const auto must_keep_serving = [&] {
    return exporter.has_connections() &&
           (!node->has_closed_stores() ||
            !std::ranges::all_of(directories, &StoppableDataDirectory::try_stop));
  };
  exporter.prepare_restart();
  monitoring_server.reset();
  reactor.post([&] {
    daemon->get_start_status().ok() ? node->stop(finish_stop, must_keep_serving) : finish_stop();
  });
  daemon->run_until([&] { return is_stopped || daemon->is_stop_forced(); });
  threads->stop_threads();
  keeper->stop_thread();
  connections = pack_connections(exporter);
  daemon->get_signals().receive_signals();
  if (daemon->must_exit()) store_connections(std::exchange(connections, nullptr));
  REMORA_RETURN_IF_ERROR(daemon->get_start_status());
  // Ends the threads that open stores. RocksDB aborts if exec() makes its creation of a thread
  // fail.
  node.reset();
  directories.clear();
  spdlog::info("stopped");
  if (daemon->must_exit()) return absl::OkStatus();
  ReleaseQueue::wait_for_closes(/*timeout=*/1s);
  flush_background_log();
  set_thread_cores(initial_cores).IgnoreError();
  return execute_program(make_daemon_arguments("node", config_path), connections);
}

}  // namespace

absl::Status run_node(const std::filesystem::path& config_path) {
  const ThreadCreationRetryScope retry_scope;
  const SharedDescriptor inherited = share_descriptor(take_inherited_descriptor());
  // One of the two occupies the number that a reload replaces, so that nothing else uses it.
  const FileDescriptor placeholder(open("/", O_PATH | O_CLOEXEC));
  SharedDescriptor connections = inherited->is_open() ? inherited : nullptr;
  const absl::Cleanup store_after_failure = [&] { store_connections(connections); };
  return serve_host(config_path, connections);
}

}  // namespace remora
