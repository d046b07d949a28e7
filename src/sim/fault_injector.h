#pragma once

#include <map>

#include "sim/cluster.h"
#include "sim/operator.h"

namespace remora::sim {

// Injects the seed's faults at random times, and just after changes of volume records. Stays within
// the assumptions of remora's promises: at most two faults destroy copies, at most one of them is
// a rollback or bit rot that can look like one (sim/bit_rot.h), and hosts in three domains remain.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Operator& cluster_operator);

  void start_faults();
  // Ends every fault except the loss of a host, and restarts every other process.
  void stop_faults();

 private:
  // Runs `recover` after a random duration, or in stop_faults() if that is earlier.
  void schedule_recovery(Callback<void()> recover);
  void run_recovery(uint64_t id);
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
  bool inject_disk_fault(Fault fault, Host& host, Device& device);
  bool destroy_copies(Fault fault, Host& host, Device& device);
  Device& draw_device(Host& host);
  void handle_host_crash(Host& host, CrashKind kind);
  void pause_process(Process& process);
  void stall_connections(const std::string& source, const std::string& destination);
  void block_links(std::vector<std::pair<std::string, std::string>> links);
  void disconnect_from_etcd(SimulatedKeyValueStore& client);
  void flip_bits(DiskImage& image);
  bool can_lose_host(const Host& host) const;
  std::string draw_process_name();

  Cluster& cluster_;
  Operator& operator_;
  Environment& environment_;
  Random& random_;
  bool is_active_ = false;
  bool restarts_hosts_ = false;  // Stays set, because ending a fault may crash a host.
  std::map<uint64_t, Callback<void()>> recoveries_;
  uint64_t last_recovery_id_ = 0;
  int destructive_fault_count_ = 0;
  bool has_rollback_ = false;
  Lifetime lifetime_;
};

}  // namespace remora::sim
