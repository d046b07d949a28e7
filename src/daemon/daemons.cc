#include "daemon/daemons.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/parallel.h"
#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "base/thread_creation.h"
#include "base/thread_priority.h"
#include "config/daemon_config.h"
#include "daemon/command_relay.h"
#include "daemon/config_check.h"
#include "daemon/core_wait_monitor.h"
#include "daemon/daemon_monitoring.h"
#include "daemon/device_probe.h"
#include "daemon/file_data_directory.h"
#include "daemon/process_lock.h"
#include "daemon/reactor_threads.h"
#include "daemon/signal_receiver.h"
#include "daemon/watermark_file.h"
#include "etcd/etcd_store.h"
#include "frontend/exporter/keeper_supervisor.h"
#include "frontend/exporter/legacy_connections.h"
#include "frontend/exporter/socket_export.h"
#include "frontend/exporter/socket_exporter.h"
#include "metadata/keys.h"
#include "monitoring/host_content.h"
#include "monitoring/placement_content.h"
#include "network/sockets.h"
#include "network/tls_network.h"
#include "os/address_space_holder.h"
#include "os/background_log.h"
#include "os/disk_completion_core.h"
#include "os/process.h"
#include "os/supervision.h"
#include "placement/state/etcd_probe.h"
#include "recovery/recovery_resumer.h"

namespace remora {
namespace {

// A volume connects to its remote members at once, possibly in its guest's pause.
constexpr size_t kHandshakeThreadCount = 4;
constexpr Duration kPollInterval = 250ms;
// A store that is slow, but not unresponsive, may need this long for a checkpoint.
constexpr Duration kReloadProbeTimeout = 60s;
// systemd's default, which the rest of a stop needs after a wait for a device.
constexpr Duration kStopTimeout = 90s;
constexpr Duration kStopExtensionInterval = 10s;

// A key that disappears from etcd, as after the loss of its data, stays revoked.
std::unique_ptr<KeyValueStore::Watch> watch_revocations(
    KeyValueStore& etcd, const std::shared_ptr<RevocationList>& revocations) {
  return etcd.watch(metadata::kRevocationPrefix, [revocations](const WatchUpdate& update) {
    for (const KeyValue& change : update.changes) {
      revocations->revoke_key(std::string(metadata::get_trailing_name(change.key)));
    }
    revocations->mark_loaded();
  });
}

// What every daemon has. Objects that use it are destroyed first.
class Daemon {
 public:
  static absl::StatusOr<std::unique_ptr<Daemon>> create(const std::string& name,
                                                        const DaemonConfig& config,
                                                        const std::string& thread_name,
                                                        bool is_host) {
    REMORA_ASSIGN_OR_RETURN(FileDescriptor signals,
                            SignalReceiver::block_signals(/*is_reloadable=*/is_host));
    reserve_descriptor_table();
    reserve_heaps();
    avoid_disk_completion_core();
    WorkerPool::start_retry_thread();
    // Both conditions are handled as errors of the write that caused them.
    for (const int signal_number : {SIGPIPE, SIGXFSZ}) std::signal(signal_number, SIG_IGN);
    start_background_log(name);
    spdlog::set_level(spdlog::level::from_str(config.log_level));
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
    spdlog::info("starting remora {} with pid {}", REMORA_VERSION, getpid());

    REMORA_ASSIGN_OR_RETURN(auto reactor, Reactor::create({.name = thread_name}));
    auto daemon = std::make_unique<Daemon>(std::move(reactor), std::move(signals));
    const auto revocations = std::make_shared<RevocationList>();
    REMORA_ASSIGN_OR_RETURN(daemon->network_, create_network(*daemon->reactor_, config.tls,
                                                             revocations, kHandshakeThreadCount));
    daemon->etcd_ = connect_etcd(
        *daemon->reactor_, config.etcd_endpoints, config.etcd_tls,
        {.detects_restores = true, .coalesced_prefix = is_host ? metadata::kHostPrefix : ""});
    daemon->revocation_watch_ = watch_revocations(*daemon->etcd_, revocations);
    for (const std::string& path : config.relayed_client_paths) {
      // Without a relay, commands connect to the placement service themselves.
      if (auto relay = CommandRelay::start(path, revocations); relay.ok()) {
        daemon->relays_.push_back(*std::move(relay));
      } else {
        spdlog::error("cannot relay the commands of {}: {}", path,
                      std::string(relay.status().message()));
      }
    }
    return daemon;
  }

  Daemon(std::unique_ptr<Reactor> reactor, FileDescriptor signals)
      : reactor_(std::move(reactor)), signals_(*reactor_, std::move(signals)) {}
  // A fatal error is printed after the log's last line.
  ~Daemon() { flush_background_log(); }

  Reactor& get_reactor() { return *reactor_; }
  Network& get_network() { return *network_; }
  KeyValueStore& get_etcd() { return *etcd_; }
  SignalReceiver& get_signals() { return signals_; }
  const absl::Status& get_start_status() const { return start_status_; }
  bool must_exit() const { return !start_status_.ok() || signals_.get_termination_count() > 0; }
  // A second termination signal ends every wait of a stop.
  bool is_stop_forced() const { return signals_.get_termination_count() > 1; }

  // Drops the pending requests and their callbacks.
  void disconnect_etcd() {
    revocation_watch_.reset();
    etcd_.reset();
  }

  // Reports readiness if `status` is OK. Otherwise the daemon must exit.
  void finish_start(absl::Status status) {
    if (status.ok()) {
      spdlog::info("ready");
      // After a reload in a dev cluster, no command waits for this.
      if (const absl::Status result = notify_readiness(); !result.ok()) {
        spdlog::warn(std::string(result.message()));
      }
    }
    start_status_ = status;
    if (!status.ok()) reactor_->stop();
  }

  // Calls `must_extend` periodically, and extends the supervisor's timeout while that returns true.
  void extend_stop_timeout(const std::function<bool()>& must_extend) {
    extension_timer_.start(kStopExtensionInterval, [this, must_extend] {
      if (must_extend()) extend_supervisor_timeout(kStopTimeout).IgnoreError();
      extend_stop_timeout(must_extend);
    });
  }

  // Evaluates `condition` after each Reactor::stop().
  void run_until(const std::function<bool()>& condition) {
    const ThreadCreationRetryScope retry_scope(/*is_enabled=*/false);
    while (!condition()) reactor_->run();
  }
  // Also evaluates it periodically.
  void poll_until(const std::function<bool()>& condition) {
    Timer timer(*reactor_);
    run_until([&] {
      timer.start(kPollInterval, [this] { reactor_->stop(); });
      return condition();
    });
  }

 private:
  std::unique_ptr<Reactor> reactor_;
  SignalReceiver signals_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<KeyValueStore> etcd_;
  std::unique_ptr<KeyValueStore::Watch> revocation_watch_;
  std::vector<std::unique_ptr<CommandRelay>> relays_;
  absl::Status start_status_;
  Timer extension_timer_{*reactor_};
};

absl::Status probe_devices_for_reload(Daemon& daemon, DeviceProbe& probe) {
  Reactor& reactor = daemon.get_reactor();
  const Instant deadline = reactor.get_time() + kReloadProbeTimeout;
  probe.start_probe();
  daemon.poll_until([&] {
    return probe.check_answers().ok() || !probe.check_stores_respond().ok() || daemon.must_exit() ||
           reactor.get_time() > deadline;
  });
  return probe.check_answers();
}

// The next process can serve no guest before it has written to etcd.
void postpone_reload(Daemon& daemon) {
  placement::EtcdProbe probe(daemon.get_reactor(), daemon.get_etcd());
  bool is_writable = false;
  bool has_logged = false;
  daemon.poll_until([&] {
    if (is_writable || daemon.must_exit()) return true;
    probe.check_etcd(/*allows_cached=*/false, [&](const absl::Status& status) {
      is_writable = status.ok();
      if (is_writable) return daemon.get_reactor().stop();
      if (std::exchange(has_logged, true)) return;
      spdlog::error("postponing the reload until etcd accepts writes: {}",
                    std::string(status.message()));
    });
    return false;
  });
}

// Returns if the daemon must exit, or after a SIGHUP for which every check has passed.
void run_until_stop_or_reload(Daemon& daemon, DeviceProbe& probe, const NodeConfig& config,
                              const std::filesystem::path& config_path) {
  SignalReceiver& signals = daemon.get_signals();
  while (true) {
    daemon.run_until([&] { return daemon.must_exit() || signals.is_reload_requested(); });
    postpone_reload(daemon);
    if (daemon.must_exit()) return;
    absl::Status status = probe_devices_for_reload(daemon, probe);
    if (daemon.must_exit()) return;
    signals.clear_reload_request();
    if (status.ok()) status = check_reload(config, config_path, daemon.get_network());
    if (status.ok()) return spdlog::info("reloading on a signal");
    spdlog::error("refusing to reload: {}", std::string(status.message()));
  }
}

// A termination signal cannot be refused, so the guests are served until the process can exit.
void postpone_stop(Daemon& daemon, DeviceProbe& probe, const SocketExporter& exporter) {
  const auto may_postpone = [&] { return exporter.has_connections() && !daemon.is_stop_forced(); };
  // Another device may begin to hang during the wait for the first.
  for (bool has_hung_store = true; std::exchange(has_hung_store, false) && may_postpone();) {
    probe.start_probe();
    daemon.poll_until([&] {
      if (const absl::Status status = probe.check_stores_respond();
          !status.ok() && !std::exchange(has_hung_store, true)) {
        spdlog::error("postponing the stop: {}", std::string(status.message()));
      }
      return probe.check_answers().ok() || !may_postpone();
    });
  }
}

void begin_stop(Daemon& daemon, DeviceProbe& probe, const SocketExporter& exporter) {
  daemon.extend_stop_timeout([&exporter] { return exporter.has_connections(); });
  if (daemon.get_signals().get_termination_count() == 0) return;
  spdlog::info("stopping on a signal");
  postpone_stop(daemon, probe, exporter);
}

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
  REMORA_ASSIGN_OR_RETURN(
      options.acknowledged_watermarks,
      map_watermark_file(path.replace_extension("watermarks"), config.devices.size()));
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

absl::Status run_placement(const std::filesystem::path& config_path) {
  const ThreadCreationRetryScope retry_scope;
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig config, load_placement_config(config_path));
  REMORA_ASSIGN_OR_RETURN(const auto daemon, Daemon::create(kPlacementName, config.daemon, "main",
                                                            /*is_host=*/false));
  PlacementOptions options = config.placement;
  std::vector<std::unique_ptr<KeyValueStore>> member_clients;
  for (const std::string& endpoint : config.daemon.etcd_endpoints) {
    member_clients.push_back(
        connect_etcd(daemon->get_reactor(), {endpoint}, config.daemon.etcd_tls));
    options.control_plane.etcd_members[endpoint] = member_clients.back().get();
  }
  PlacementService service(daemon->get_reactor(), daemon->get_network(), daemon->get_etcd(),
                           std::move(options));
  const auto monitoring_server =
      std::make_unique<DaemonMonitoring>(daemon->get_reactor(), config.daemon, [&] {
        return monitoring::create_placement_content(daemon->get_reactor(), daemon->get_network(),
                                                    daemon->get_etcd(),
                                                    config.placement.listen_address);
      });
  recovery::RecoveryResumer recovery_resumer(daemon->get_reactor(), daemon->get_network(),
                                             daemon->get_etcd());
  daemon->finish_start(service.start());
  daemon->run_until([&] { return daemon->must_exit(); });
  if (daemon->get_start_status().ok()) spdlog::info("stopping on a signal");
  return daemon->get_start_status();
}

}  // namespace remora
