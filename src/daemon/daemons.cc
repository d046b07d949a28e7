#include "daemon/daemons.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>

#include "base/parallel.h"
#include "base/status_macros.h"
#include "config/daemon_config.h"
#include "daemon/command_relay.h"
#include "daemon/config_check.h"
#include "daemon/daemon_monitoring.h"
#include "daemon/file_data_directory.h"
#include "daemon/process_lock.h"
#include "daemon/reactor_threads.h"
#include "etcd/etcd_store.h"
#include "frontend/exporter/socket_exporter.h"
#include "metadata/keys.h"
#include "monitoring/host_content.h"
#include "monitoring/placement_content.h"
#include "network/tls_network.h"
#include "os/background_log.h"
#include "os/disk_completion_core.h"
#include "os/process.h"
#include "os/supervision.h"

namespace remora {
namespace {

// While it exists, SIGTERM and SIGINT stop `reactor`. Afterwards they end the process at once.
class SignalHandler {
 public:
  explicit SignalHandler(Reactor& reactor) {
    stopped_reactor = &reactor;
    set_termination_handler(handle_signal);
  }
  SignalHandler(const SignalHandler&) = delete;
  SignalHandler& operator=(const SignalHandler&) = delete;
  ~SignalHandler() {
    set_termination_handler(SIG_DFL);
    set_reloadable(false);
  }

  // Whether SIGHUP stops the reactor too, or is ignored, as it then still is after exec().
  static void set_reloadable(bool is_reloadable) {
    std::signal(SIGHUP, is_reloadable ? handle_signal : SIG_IGN);
  }
  static bool is_termination_requested() { return has_termination_signal; }

 private:
  static void set_termination_handler(void (*handler)(int)) {
    for (const int signal_number : {SIGTERM, SIGINT}) std::signal(signal_number, handler);
  }
  static void handle_signal(int signal_number) {
    if (signal_number != SIGHUP) has_termination_signal = true;
    stopped_reactor.load()->stop();
  }

  static inline std::atomic<Reactor*> stopped_reactor;
  static inline std::atomic<bool> has_termination_signal;
};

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
                                                        const std::string& thread_name) {
    reserve_descriptor_table();
    reserve_heaps();
    avoid_disk_completion_core();
    // Both conditions are handled as errors of the write that caused them.
    for (const int signal_number : {SIGPIPE, SIGXFSZ}) std::signal(signal_number, SIG_IGN);
    start_background_log(name);
    spdlog::set_level(spdlog::level::from_str(config.log_level));
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
    spdlog::info("starting remora {} with pid {}", REMORA_VERSION, getpid());

    REMORA_ASSIGN_OR_RETURN(auto reactor,
                            Reactor::create({.poll_duration = {}, .name = thread_name}));
    auto daemon = std::make_unique<Daemon>(std::move(reactor));
    const auto revocations = std::make_shared<RevocationList>();
    REMORA_ASSIGN_OR_RETURN(daemon->network_,
                            create_network(*daemon->reactor_, config.tls, revocations));
    daemon->etcd_ = connect_etcd(*daemon->reactor_, config.etcd_endpoints, config.etcd_tls);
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

  explicit Daemon(std::unique_ptr<Reactor> reactor)
      : reactor_(std::move(reactor)), signal_handler_(*reactor_) {}
  // A fatal error is printed after the log's last line.
  ~Daemon() { flush_background_log(); }

  Reactor& get_reactor() { return *reactor_; }
  Network& get_network() { return *network_; }
  KeyValueStore& get_etcd() { return *etcd_; }

  // Reports readiness if `status` is OK. Otherwise run() returns it.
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

  absl::Status run() {
    reactor_->run();
    if (SignalHandler::is_termination_requested()) spdlog::info("stopping on a signal");
    return start_status_;
  }

 private:
  std::unique_ptr<Reactor> reactor_;
  SignalHandler signal_handler_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<KeyValueStore> etcd_;
  std::unique_ptr<KeyValueStore::Watch> revocation_watch_;
  std::vector<std::unique_ptr<CommandRelay>> relays_;
  absl::Status start_status_;
};

// The kernel cannot replace a process that waits for a device.
absl::Status check_stores_respond(const Node& node) {
  for (const proto::StoreReport& store : node.make_store_reports()) {
    if (!store.is_unresponsive()) continue;
    return absl::UnavailableError(fmt::format(
        "the store in {} is unresponsive, and every guest would wait for it", store.path()));
  }
  return absl::OkStatus();
}

// Returns after a termination signal, or after SIGHUP if the configuration is still valid.
absl::Status run_until_stop_or_reload(Daemon& daemon, const Node& node, const NodeConfig& config,
                                      const std::filesystem::path& config_path) {
  SignalHandler::set_reloadable(true);
  while (true) {
    REMORA_RETURN_IF_ERROR(daemon.run());
    if (SignalHandler::is_termination_requested()) break;
    absl::Status status = check_stores_respond(node);
    if (status.ok()) status = check_reload(config, config_path, daemon.get_network());
    if (status.ok()) {
      spdlog::info("reloading on a signal");
      break;
    }
    spdlog::error("refusing to reload: {}", std::string(status.message()));
  }
  SignalHandler::set_reloadable(false);
  return absl::OkStatus();
}

// A failure costs only the connections, like a crash.
SuspendedExports receive_connections(const FileDescriptor& inherited) {
  if (!inherited.is_open()) return {};
  absl::StatusOr<SuspendedExports> exports = unpack_exports(inherited);
  if (exports.ok()) return *std::move(exports);
  spdlog::error("cannot continue the guests' connections: {}",
                std::string(exports.status().message()));
  return {};
}

// Returns the descriptor for the next daemon, or null. Unless this is a reload, the supervisor
// keeps it.
SharedDescriptor pass_connections(SuspendedExports exports) {
  if (exports.empty()) return nullptr;
  const absl::StatusOr<SharedDescriptor> descriptor = pack_exports(std::move(exports));
  const absl::Status status = descriptor.ok() && SignalHandler::is_termination_requested()
                                  ? store_descriptor(*descriptor)
                                  : descriptor.status();
  if (status.ok()) return *descriptor;
  spdlog::warn("closing the guests' connections: {}", std::string(status.message()));
  return nullptr;
}

}  // namespace

absl::Status run_node(const std::filesystem::path& config_path) {
  // Stays open, so that no other thread uses its number when a reload replaces it.
  const FileDescriptor inherited = take_inherited_descriptor();
  REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path));
  // A second daemon would otherwise count a boot, and take the attachments of the first.
  if (!inherited.is_open()) REMORA_RETURN_IF_ERROR(check_host_is_stopped(config));
  REMORA_ASSIGN_OR_RETURN(const auto daemon,
                          Daemon::create(config.node.host_name, config.daemon, "control"));
  Reactor& reactor = daemon->get_reactor();
  std::filesystem::create_directories(config.socket_directory);
  REMORA_ASSIGN_OR_RETURN(const auto threads, ReactorThreads::create(reactor, daemon->get_network(),
                                                                     config.io_thread_count));
  const std::vector<Reactor*> io_reactors = threads->get_io_reactors();
  SocketExporter exporter(config.socket_directory, receive_connections(inherited));
  std::vector<std::unique_ptr<DataDirectory>> directories;
  std::vector<DataDirectory*> directory_pointers;
  for (const DeviceConfig& device : config.devices) {
    Reactor& store_reactor =
        *io_reactors[get_store_thread_index(directories.size(), io_reactors.size())];
    directories.push_back(create_file_data_directory(store_reactor, device, config.store));
    directory_pointers.push_back(directories.back().get());
  }
  REMORA_ASSIGN_OR_RETURN(const ProcessLock process_lock,
                          acquire_process_lock(std::filesystem::path(config.socket_directory) /
                                                   ("." + config.node.host_name + ".lock"),
                                               reactor.draw_random()));
  NodeOptions options = config.node;
  options.process_ids = process_lock.ids;
  Node node(threads->get_node_threads(), daemon->get_etcd(), directory_pointers, exporter, options);
  threads->start_threads([&](size_t index) { node.destroy_thread_state(index); });
  using enum Node::StartKind;
  node.start(inherited.is_open() ? kPlannedRestart : kBoot, [&](const absl::Status& status) {
    exporter.take_suspended();  // Closes the connections of attachments that have ended.
    daemon->finish_start(status);
  });
  const auto monitoring_server = start_monitoring(
      reactor, config.daemon,
      monitoring::create_host_content(std::bind_front(&Node::collect_statistics, &node)));
  const absl::Status status = run_until_stop_or_reload(*daemon, node, config, config_path);
  if (status.ok()) {
    const auto prepare_restart = [&](Reactor* io_reactor, const auto& finish) {
      exporter.prepare_restart(*io_reactor, bind_to_loop(reactor, finish));
    };
    run_in_parallel(io_reactors, prepare_restart, [&] { node.stop([&] { reactor.stop(); }); });
    reactor.run();  // Another termination signal ends this too.
  }
  threads->stop_threads();
  REMORA_RETURN_IF_ERROR(status);
  const SharedDescriptor connections = pass_connections(exporter.take_suspended());
  spdlog::info("stopped");
  if (SignalHandler::is_termination_requested()) return absl::OkStatus();
  flush_background_log();
  return execute_program(make_daemon_arguments("node", config_path), connections);
}

absl::Status run_placement(const std::filesystem::path& config_path) {
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig config, load_placement_config(config_path));
  REMORA_ASSIGN_OR_RETURN(const auto daemon, Daemon::create(kPlacementName, config.daemon, "main"));
  PlacementOptions options = config.placement;
  std::vector<std::unique_ptr<KeyValueStore>> member_clients;
  for (const std::string& endpoint : config.daemon.etcd_endpoints) {
    member_clients.push_back(
        connect_etcd(daemon->get_reactor(), {endpoint}, config.daemon.etcd_tls));
    options.control_plane.etcd_members[endpoint] = member_clients.back().get();
  }
  PlacementService service(daemon->get_reactor(), daemon->get_network(), daemon->get_etcd(),
                           std::move(options));
  const auto monitoring_server = start_monitoring(
      daemon->get_reactor(), config.daemon,
      monitoring::create_placement_content(daemon->get_reactor(), daemon->get_network(),
                                           daemon->get_etcd(), config.placement.listen_address));
  daemon->finish_start(service.start());
  return daemon->run();
}

}  // namespace remora
