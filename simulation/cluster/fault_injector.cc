#include "simulation/cluster/fault_injector.h"

namespace remora::sim {
namespace {

constexpr std::array kFaultNames{"crash",
                                 "shutdown",
                                 "power loss",
                                 "crash in a disk operation",
                                 "cluster power loss",
                                 "pause",
                                 "address swap",
                                 "isolation",
                                 "partition",
                                 "one-way link loss",
                                 "partial partition",
                                 "packet loss",
                                 "limited link",
                                 "connection reset",
                                 "connection stall",
                                 "etcd outage",
                                 "etcd unreachable",
                                 "placement crash",
                                 "placement pause",
                                 "slow disk",
                                 "full disk",
                                 "failing disk",
                                 "missing mount",
                                 "mount swap",
                                 "wipe",
                                 "rollback",
                                 "bit rot",
                                 "read errors",
                                 "corrupt map",
                                 "host loss"};
static_assert(kFaultNames.size() == static_cast<size_t>(Fault::kCount));

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Operator& cluster_operator)
    : cluster_(cluster),
      operator_(cluster_operator),
      environment_(cluster.environment),
      random_(environment_.get_random()) {
  for (const auto& host : cluster.hosts) {
    host->get_process().add_crash_handler(
        lifetime_.guard([this, &host = *host](CrashKind kind) { handle_host_crash(host, kind); }));
  }
  apply_background_faults(false);
  cluster.monitor.set_change_callback(
      lifetime_.guard([this](const MonitoredVolume& volume) { schedule_targeted_fault(volume); }));
}

void FaultInjector::start_faults() {
  is_active_ = restarts_hosts_ = true;
  apply_background_faults(true);
  schedule_random_fault();
}

void FaultInjector::stop_faults() {
  spdlog::info("faults stop");
  is_active_ = false;
  recoveries_.run_all_recoveries();
  apply_background_faults(false);
}

void FaultInjector::apply_background_faults(bool is_enabled) {
  const Parameters& parameters = cluster_.parameters;
  NetworkOptions network = parameters.network;
  DiskOptions disk = parameters.disk;
  if (!is_enabled) network.latency.outlier_probability = disk.latency.outlier_probability = 0;
  const KeyValueOptions key_values = is_enabled ? parameters.key_values : KeyValueOptions();
  environment_.fabric.get_options() = network;
  for (const auto& host : cluster_.hosts) {
    for (const auto& device : host->get_devices()) device->get_disk().get_options() = disk;
    host->get_key_values().get_options() = key_values;
  }
  for (const auto& placement : cluster_.placements)
    placement->get_key_values().get_options() = key_values;
}

void FaultInjector::schedule_random_fault() {
  environment_.scheduler.schedule(
      random_.draw_duration(0s, 2 * cluster_.parameters.mean_fault_interval), [this] {
        if (!is_active_) return;
        schedule_fault(random_.draw_log_uniform(10us, 10ms), draw_host());
        schedule_random_fault();
      });
}

// Prefers owners.
Host& FaultInjector::draw_host() {
  const std::vector<MonitoredVolume*> volumes = cluster_.monitor.list_live_volumes();
  if (!volumes.empty() && random_.draw_boolean(0.3)) {
    const proto::VolumeRecord& record = random_.draw_element(volumes)->record;
    if (record.has_attachment()) return cluster_.get_host(record.attachment().host());
  }
  return *random_.draw_element(cluster_.hosts);
}

void FaultInjector::schedule_targeted_fault(const MonitoredVolume& volume) {
  if (random_.draw_boolean(0.2)) cluster_.schedule_bursts(1s);
  const proto::VolumeRecord& record = volume.record;
  if (is_active_ && cluster_.parameters.interrupts_flattens && volume.has_guest() &&
      record.lineage().is_flattening() && interrupted_flattens_.insert(record.id()).second) {
    cluster_.schedule_bursts(200ms);
    return schedule_fault(random_.draw_log_uniform(10us, 1ms),
                          cluster_.get_host(record.attachment().host()));
  }
  if (!is_active_ || !random_.draw_boolean(cluster_.parameters.targeted_fault_probability)) return;
  const std::string host =
      random_.draw_element({record.attachment().host(), record.successor().attachment().host(),
                            random_.draw_element(record.members()).host()});
  if (!host.empty()) schedule_fault(random_.draw_log_uniform(10us, 100ms), cluster_.get_host(host));
}

void FaultInjector::schedule_fault(Duration delay, Host& host) {
  if (cluster_.parameters.faults.empty()) return;
  if (random_.draw_boolean(0.7)) cluster_.schedule_bursts(2 * delay);
  environment_.scheduler.schedule(delay, [this, &host] {
    if (!is_active_ || host.is_lost()) return;
    const Fault fault = random_.draw_element(cluster_.parameters.faults);
    if (!inject_fault(fault, host)) return;
    const char* name = kFaultNames[static_cast<size_t>(fault)];
    spdlog::info("fault at {}: {}", host.get_name(), name);
    ++environment_.counters[fmt::format("fault: {}", name)];
    if (random_.draw_boolean(cluster_.parameters.failover_probability))
      operator_.schedule_failover(host.get_name());
  });
}

bool FaultInjector::inject_fault(Fault fault, Host& host) {
  if (fault < Fault::kIsolation) return inject_process_fault(fault, host);
  if (fault < Fault::kEtcdOutage) return inject_network_fault(fault, host);
  if (fault < Fault::kSlowDisk) return inject_service_fault(fault, host);
  return storage_faults_.inject_fault(fault, host);
}

bool FaultInjector::inject_process_fault(Fault fault, Host& host) {
  Process& process = host.get_process();
  if (process.is_crashed()) return false;
  const CrashKind kind = random_.draw_element({CrashKind::kProcess, CrashKind::kPowerLoss});
  Host& other = *random_.draw_element(cluster_.hosts);
  if (fault == Fault::kCrashInDiskOperation) {
    SimulatedDisk& disk = storage_faults_.draw_device(host).get_disk();
    disk.crash_at_mutation(random_.draw_log_uniform(1, 15), kind);
    recoveries_.schedule_recovery([&disk] { disk.cancel_crash(); });
  } else if (fault == Fault::kShutdown) {
    host.shut_down_daemon();
  } else if (fault == Fault::kClusterPowerLoss) {
    for (const auto& each : cluster_.hosts) each->get_process().crash(CrashKind::kPowerLoss);
  } else if (fault == Fault::kPause) {
    pause_process(process);
  } else if (fault == Fault::kAddressSwap) {
    process.crash();
    other.get_process().crash();
    host.swap_addresses(other);
  } else {
    process.crash(fault == Fault::kCrash ? CrashKind::kProcess : CrashKind::kPowerLoss);
  }
  return true;
}

// Whatever caused a crash, the host restarts later. Without power it answers nothing.
void FaultInjector::handle_host_crash(Host& host, CrashKind kind) {
  spdlog::info("{} crashes", host.get_name());
  if (host.is_lost() || !restarts_hosts_) return;
  if (kind == CrashKind::kPowerLoss) environment_.fabric.isolate_process(host.get_name());
  recoveries_.schedule_recovery([this, &host, kind] {
    spdlog::info("{} recovers from a crash", host.get_name());
    if (kind == CrashKind::kPowerLoss) environment_.fabric.reconnect_process(host.get_name());
    host.start_daemon();
    if (random_.draw_boolean(cluster_.parameters.targeted_fault_probability)) {
      schedule_fault(random_.draw_log_uniform(100us, 100ms), host);
    }
  });
}

void FaultInjector::pause_process(Process& process) {
  if (process.is_paused()) return;
  process.pause();
  recoveries_.schedule_recovery(process.guard([&process] {
    spdlog::info("{} resumes", process.get_name());
    process.resume();
  }));
}

bool FaultInjector::inject_network_fault(Fault fault, Host& host) {
  const std::string& name = host.get_name();
  const std::string other = draw_process_name();
  if (fault == Fault::kConnectionReset) {
    environment_.fabric.reset_streams(name, other);
  } else if (fault == Fault::kConnectionStall) {
    stall_connections(name, other);
  } else if (fault == Fault::kOneWayLinkLoss) {
    block_links({random_.draw_boolean() ? std::pair(name, other) : std::pair(other, name)});
  } else if (fault == Fault::kPartialPartition) {
    std::vector<std::pair<std::string, std::string>> links;
    for (const auto& each : cluster_.hosts) {
      if (random_.draw_boolean())
        links.insert(links.end(), {{name, each->get_name()}, {each->get_name(), name}});
    }
    block_links(std::move(links));
  } else if (fault == Fault::kPacketLoss) {
    environment_.fabric.set_loss_probability(name, random_.draw_element({0.01, 0.1, 0.5}));
    recoveries_.schedule_recovery(
        [this, name] { environment_.fabric.set_loss_probability(name, 0); });
  } else if (fault == Fault::kLimitedLink) {
    environment_.fabric.set_rate_limit(name, random_.draw_log_uniform(256 * kKiB, 16 * kMiB));
    recoveries_.schedule_recovery([this, name] { environment_.fabric.set_rate_limit(name, 0); });
  } else if (fault == Fault::kIsolation) {
    environment_.fabric.isolate_process(name);
    recoveries_.schedule_recovery([this, name] {
      spdlog::info("{} is no longer isolated", name);
      environment_.fabric.reconnect_process(name);
    });
    if (random_.draw_boolean(0.7)) disconnect_from_etcd(host.get_key_values());
  } else {
    std::array<std::vector<std::string>, 2> sides;
    for (const auto& each : cluster_.hosts) random_.draw_element(sides).push_back(each->get_name());
    std::vector<std::pair<std::string, std::string>> links;
    for (const std::string& first : sides[0]) {
      for (const std::string& second : sides[1])
        links.insert(links.end(), {{first, second}, {second, first}});
    }
    block_links(std::move(links));
  }
  return true;
}

// The stalled requests arrive after those that the sender has since made on a new connection.
void FaultInjector::stall_connections(const std::string& source, const std::string& destination) {
  const Duration delay = random_.draw_duration(1ms, cluster_.parameters.max_fault_duration);
  environment_.fabric.stall_streams(source, destination, delay);
  environment_.scheduler.schedule(
      random_.draw_duration(0s, std::min<Duration>(delay, 500ms)),
      [this, source, destination] { environment_.fabric.abort_streams(source, destination); });
}

void FaultInjector::block_links(std::vector<std::pair<std::string, std::string>> links) {
  for (const auto& [source, destination] : links) {
    spdlog::info("link from {} to {} is blocked", source, destination);
    environment_.fabric.block_link(source, destination);
  }
  recoveries_.schedule_recovery([this, links = std::move(links)] {
    for (const auto& [source, destination] : links) {
      spdlog::info("link from {} to {} is unblocked", source, destination);
      environment_.fabric.unblock_link(source, destination);
    }
  });
}

std::string FaultInjector::draw_process_name() {
  return random_.draw_boolean(0.8)
             ? random_.draw_element(cluster_.hosts)->get_name()
             : random_.draw_element(cluster_.placements)->get_process().get_name();
}

bool FaultInjector::inject_service_fault(Fault fault, Host& host) {
  PlacementInstance& placement = *random_.draw_element(cluster_.placements);
  if (fault == Fault::kEtcdOutage) {
    environment_.etcd.set_available(false);
    recoveries_.schedule_recovery([this] { environment_.etcd.set_available(true); });
  } else if (fault == Fault::kEtcdUnreachable) {
    disconnect_from_etcd(random_.draw_boolean(0.8) ? host.get_key_values()
                                                   : placement.get_key_values());
  } else if (placement.get_process().is_crashed()) {
    return false;
  } else if (fault == Fault::kPlacementPause) {
    pause_process(placement.get_process());
  } else {
    placement.get_process().crash();
    recoveries_.schedule_recovery([&placement] { placement.start_service(); });
  }
  return true;
}

void FaultInjector::disconnect_from_etcd(SimulatedKeyValueStore& client) {
  client.set_reachable(false);
  recoveries_.schedule_recovery([&client] { client.set_reachable(true); });
}

}  // namespace remora::sim
