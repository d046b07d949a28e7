#pragma once

#include "simulation/cluster/cluster.h"
#include "simulation/cluster/fault_recoveries.h"

namespace remora::sim {

// The faults of devices, from Fault::kSlowDisk on. Stays within the assumptions of remora's
// promises: at most two faults destroy copies, at most one of them is a rollback or bit rot that
// can look like one (simulation/cluster/bit_rot.h), and hosts in three domains remain.
class StorageFaults {
 public:
  StorageFaults(Cluster& cluster, FaultRecoveries& recoveries)
      : cluster_(cluster), recoveries_(recoveries), random_(cluster.environment.get_random()) {}

  // Returns false if the fault does not apply now, or would break an assumption.
  bool inject_fault(Fault fault, Host& host);
  // Prefers a device with replicas.
  Device& draw_device(Host& host);

 private:
  void inject_transient_fault(Fault fault, Host& host, Device& device);
  void delay_requests(Device& device);
  bool destroy_copies(Fault fault, Host& host, Device& device);
  void flip_bits(DiskImage& image);
  bool can_lose_host(const Host& host) const;

  Cluster& cluster_;
  FaultRecoveries& recoveries_;
  Random& random_;
  int destructive_fault_count_ = 0;
  bool has_rollback_ = false;
};

}  // namespace remora::sim
