#include "daemon/stop_postponement.h"

#include <spdlog/spdlog.h>

#include "daemon/config_check.h"
#include "placement/state/etcd_probe.h"

namespace remora {
namespace {

// A store that is slow, but not unresponsive, may need this long for a checkpoint.
constexpr Duration kReloadProbeTimeout = 60s;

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

}  // namespace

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

void begin_stop(Daemon& daemon, DeviceProbe& probe, const SocketExporter& exporter) {
  daemon.extend_stop_timeout([&exporter] { return exporter.has_connections(); });
  if (daemon.get_signals().get_termination_count() == 0) return;
  spdlog::info("stopping on a signal");
  postpone_stop(daemon, probe, exporter);
}

}  // namespace remora
