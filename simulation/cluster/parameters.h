// What a seed selects before the simulation starts. Each seed enables its own subset of faults and
// commands, at its own rates: a rare interleaving of two kinds is likelier when few others compete.
#pragma once

#include <vector>

#include "node/node.h"
#include "simulation/cluster/guest.h"
#include "simulation/io/simulated_disk.h"
#include "simulation/io/simulated_key_value_store.h"
#include "store/format/store_options.h"

namespace remora::sim {

enum class Fault : uint8_t {
  kCrash,
  kShutdown,
  kPowerLoss,
  kCrashInDiskOperation,
  kClusterPowerLoss,
  kPause,
  kAddressSwap,
  kIsolation,
  kPartition,
  kOneWayLinkLoss,
  kPartialPartition,
  kPacketLoss,
  kLimitedLink,
  kConnectionReset,
  kConnectionStall,
  kEtcdOutage,
  kEtcdUnreachable,
  kPlacementCrash,
  kPlacementPause,
  kSlowDisk,
  kFullDisk,
  kFailingDisk,
  kMissingMount,
  kMountSwap,
  // These destroy copies.
  kWipe,
  kRollback,
  kBitRot,
  kReadErrors,
  kCorruptMap,
  kHostLoss,
  kCount
};

enum class Command : uint8_t {
  kCreate,
  kDelete,
  kAttach,
  kForcedAttach,
  kDetach,
  kForcedDetach,
  kPrepareMigration,
  kFirstWrite,
  kMigrate,
  kAbortMigration,
  kDrain,
  kUndrain,
  kStartMaintenance,
  kEndMaintenance,
  kShow,
  kVerify,
  kResize,
  kLimit,
  kFence,
  kCount
};

struct Parameters {
  size_t host_count = 0;
  size_t domain_count = 0;
  size_t min_device_count = 1;
  size_t max_device_count = 1;  // Each host draws its own count.
  size_t placement_count = 0;
  size_t volume_count = 0;  // At the start.
  uint64_t max_initial_chunk_count = 3;
  Duration fault_phase_duration{};

  // Drawn uniformly, so repetition is weight. Either may be empty.
  std::vector<Fault> faults;
  std::vector<Command> commands;
  Duration mean_fault_interval{};
  Duration min_fault_duration{};
  Duration max_fault_duration{};
  Duration mean_command_interval{};
  // Of a fault at one of a volume's hosts just after its record changed or it was released.
  double targeted_fault_probability = 0;
  // Of forcing a host's volumes to another host just after a fault there.
  double failover_probability = 0;
  bool loses_metadata = false;  // etcd is emptied or rolled back once, and then recovered.
  bool takes_snapshots = false;
  bool creates_clones = false;       // Of those snapshots.
  bool interrupts_flattens = false;  // By a fault at the owner, just after the start.
  bool runs_transfers = false;       // Rollbacks and restores. Snapshots are also attached.

  Workload workload;
  NetworkOptions network;
  KeyValueOptions key_values;
  DiskOptions disk;
  uint64_t disk_bytes = 0;
  Duration max_iteration_duration{};
  bool has_clock_drift = false;

  StoreOptions store;
  NodeOptions node;
  Duration host_replacement_delay{};
  std::optional<double> max_overcommit;
};

Parameters draw_parameters(Random& random);
// The hosts of guests stay cut off until deputies have continued their flattens, and then return.
void focus_on_deputies(Parameters& parameters);

}  // namespace remora::sim
