#include "cli/daemons.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>

#include "base/status_macros.h"
#include "cli/command_relay.h"
#include "cli/config.h"
#include "cli/daemon_monitoring.h"
#include "cli/file_data_directory.h"
#include "cli/readiness.h"
#include "etcd/etcd_store.h"
#include "frontend/exporter/socket_exporter.h"
#include "monitoring/host_content.h"
#include "monitoring/placement_content.h"
#include "reactor/tls_network.h"

namespace remora::cli {
namespace {

// While it exists, SIGTERM and SIGINT stop `reactor`. Afterwards they end the process at once.
class TerminationHandler {
 public:
  explicit TerminationHandler(Reactor& reactor) {
    stopped_reactor = &reactor;
    set_handler([](int /*signal_number*/) { stopped_reactor.load()->stop(); });
  }
  TerminationHandler(const TerminationHandler&) = delete;
  TerminationHandler& operator=(const TerminationHandler&) = delete;
  ~TerminationHandler() { set_handler(SIG_DFL); }

 private:
  static void set_handler(void (*handler)(int)) {
    for (const int signal_number : {SIGTERM, SIGINT}) std::signal(signal_number, handler);
  }

  static inline std::atomic<Reactor*> stopped_reactor;
};

// What every daemon has. Objects that use it are destroyed first.
class Daemon {
 public:
  static absl::StatusOr<std::unique_ptr<Daemon>> create(const std::string& name,
                                                        const DaemonConfig& config,
                                                        ReactorOptions reactor_options) {
    // Both conditions are handled as errors of the write that caused them.
    for (const int signal_number : {SIGPIPE, SIGXFSZ}) std::signal(signal_number, SIG_IGN);
    spdlog::set_default_logger(spdlog::stderr_logger_mt(name));
    spdlog::set_level(spdlog::level::from_str(config.log_level));
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
    spdlog::info("starting remora {} with pid {}", REMORA_VERSION, getpid());

    REMORA_ASSIGN_OR_RETURN(auto reactor, Reactor::create(reactor_options));
    auto daemon = std::make_unique<Daemon>(std::move(reactor));
    REMORA_ASSIGN_OR_RETURN(daemon->network_, create_network(*daemon->reactor_, config.tls));
    daemon->etcd_ = connect_etcd(*daemon->reactor_, config.etcd_endpoints, config.etcd_tls);
    for (const std::string& path : config.relayed_client_paths) {
      REMORA_ASSIGN_OR_RETURN(daemon->relays_.emplace_back(), CommandRelay::start(path));
    }
    return daemon;
  }

  explicit Daemon(std::unique_ptr<Reactor> reactor)
      : reactor_(std::move(reactor)), termination_handler_(*reactor_) {}

  Reactor& get_reactor() { return *reactor_; }
  Network& get_network() { return *network_; }
  KeyValueStore& get_etcd() { return *etcd_; }

  // Reports readiness if `status` is OK. Otherwise run() returns it.
  void finish_start(absl::Status status) {
    if (status.ok()) {
      spdlog::info("ready");
      status = notify_readiness();
    }
    start_status_ = status;
    if (!status.ok()) reactor_->stop();
  }

  absl::Status run() {
    reactor_->run();
    if (start_status_.ok()) spdlog::info("stopping on a signal");
    return start_status_;
  }

 private:
  std::unique_ptr<Reactor> reactor_;
  TerminationHandler termination_handler_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<KeyValueStore> etcd_;
  std::vector<std::unique_ptr<CommandRelay>> relays_;
  absl::Status start_status_;
};

}  // namespace

absl::Status run_node(const std::filesystem::path& config_path) {
  REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path));
  // A second daemon would otherwise count a boot, and take the attachments of the first.
  REMORA_RETURN_IF_ERROR(check_host_is_stopped(config));
  REMORA_ASSIGN_OR_RETURN(const auto daemon,
                          Daemon::create(config.node.host_name, config.daemon, {}));
  Reactor& reactor = daemon->get_reactor();
  std::filesystem::create_directories(config.socket_directory);
  SocketExporter exporter(reactor, config.socket_directory);
  std::vector<std::unique_ptr<DataDirectory>> directories;
  std::vector<DataDirectory*> directory_pointers;
  for (const DeviceConfig& device : config.devices) {
    directories.push_back(create_file_data_directory(reactor, device, config.store));
    directory_pointers.push_back(directories.back().get());
  }
  Node node(reactor, daemon->get_network(), daemon->get_etcd(), directory_pointers, exporter,
            config.node);
  node.start([&](const absl::Status& status) { daemon->finish_start(status); });
  const auto monitoring_server =
      start_monitoring(reactor, config.daemon,
                       monitoring::create_host_content([&] { return node.get_statistics(); }));
  REMORA_RETURN_IF_ERROR(daemon->run());
  node.stop([&] { reactor.stop(); });
  reactor.run();  // Another signal ends this too.
  return absl::OkStatus();
}

absl::Status run_placement(const std::filesystem::path& config_path) {
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig config, load_placement_config(config_path));
  REMORA_ASSIGN_OR_RETURN(const auto daemon, Daemon::create(kPlacementName, config.daemon,
                                                            {.poll_duration = Duration::zero()}));
  PlacementService service(daemon->get_reactor(), daemon->get_network(), daemon->get_etcd(),
                           config.placement);
  const auto monitoring_server = start_monitoring(
      daemon->get_reactor(), config.daemon,
      monitoring::create_placement_content(daemon->get_reactor(), daemon->get_network(),
                                           daemon->get_etcd(), config.placement.listen_address));
  daemon->finish_start(service.start());
  return daemon->run();
}

}  // namespace remora::cli
