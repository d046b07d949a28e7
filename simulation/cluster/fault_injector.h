#pragma once

#include "simulation/cluster/cluster.h"
#include "simulation/cluster/operator.h"
#include "simulation/cluster/storage_faults.h"

namespace remora::sim {

// Injects the seed's faults at random times, and just after changes of volume records.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Operator& cluster_operator);

  void start_faults();
  // Ends every fault except the loss of a host, and restarts every other process.
  void stop_faults();

 private:
  void apply_background_faults(bool is_enabled);
  void schedule_random_fault();
  Host& draw_host();
  void schedule_targeted_fault(const MonitoredVolume& volume);
  void schedule_fault(Duration delay, Host& host);
  // Returns false if the fault does not apply now.
  bool inject_fault(Fault fault, Host& host);
  bool inject_process_fault(Fault fault, Host& host);
  bool inject_network_fault(Fault fault, Host& host);
  bool inject_service_fault(Fault fault, Host& host);
  void handle_host_crash(Host& host, CrashKind kind);
  void pause_process(Process& process);
  void stall_connections(const std::string& source, const std::string& destination);
  void block_links(std::vector<std::pair<std::string, std::string>> links);
  void disconnect_from_etcd(SimulatedKeyValueStore& client);
  std::string draw_process_name();

  Cluster& cluster_;
  Operator& operator_;
  Environment& environment_;
  Random& random_;
  bool is_active_ = false;
  bool restarts_hosts_ = false;  // Stays set, because ending a fault may crash a host.
  FaultRecoveries recoveries_{environment_.scheduler, cluster_.parameters};
  StorageFaults storage_faults_{cluster_, recoveries_};
  std::set<uint64_t> interrupted_flattens_;  // By volume id.
  Lifetime lifetime_;
};

}  // namespace remora::sim
