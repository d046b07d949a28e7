#include "daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/status_macros.h"
#include "base/thread_creation.h"
#include "base/worker_pool.h"
#include "etcd/etcd_store.h"
#include "metadata/keys.h"
#include "network/tls_network.h"
#include "os/background_log.h"
#include "os/disk_completion_core.h"
#include "os/process.h"
#include "os/supervision.h"

namespace remora {
namespace {

// A volume connects to its remote members at once, possibly in its guest's pause.
constexpr size_t kHandshakeThreadCount = 4;
constexpr Duration kPollInterval = 250ms;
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

}  // namespace

absl::StatusOr<std::unique_ptr<Daemon>> Daemon::create(const std::string& name,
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
  daemon->etcd_ = connect_etcd(*daemon->reactor_, config.etcd_endpoints, config.etcd_tls,
                               {.detects_restores = true,
                                .coalesced_prefix = is_host ? metadata::kHostPrefix : "",
                                .compacted_prefix = is_host ? "" : metadata::kVolumePrefix});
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

Daemon::~Daemon() { flush_background_log(); }

void Daemon::disconnect_etcd() {
  revocation_watch_.reset();
  etcd_.reset();
}

void Daemon::finish_start(absl::Status status) {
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

void Daemon::extend_stop_timeout(const std::function<bool()>& must_extend) {
  extension_timer_.start(kStopExtensionInterval, [this, must_extend] {
    if (must_extend()) extend_supervisor_timeout(kStopTimeout).IgnoreError();
    extend_stop_timeout(must_extend);
  });
}

void Daemon::run_until(const std::function<bool()>& condition) {
  const ThreadCreationRetryScope retry_scope(/*is_enabled=*/false);
  while (!condition()) reactor_->run();
}

void Daemon::poll_until(const std::function<bool()>& condition) {
  Timer timer(*reactor_);
  run_until([&] {
    timer.start(kPollInterval, [this] { reactor_->stop(); });
    return condition();
  });
}

}  // namespace remora
