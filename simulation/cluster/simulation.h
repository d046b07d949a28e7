// Runs a whole cluster from one seed. docs/testing.md describes the faults and the checks.
#pragma once

#include <string>

#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/metadata_loss.h"
#include "simulation/cluster/operator.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/cluster/trace_logger.h"
#include "simulation/cluster/transfer_client.h"
#include "simulation/cluster/wait_resolver.h"

namespace remora::sim {

struct SimulationResult {
  std::string violation;  // Empty if every check held.
  uint64_t trace_hash = 0;
  Counters counters;
};

// The phases of a simulation. Those that return a bool return false once there is a violation.
class Simulation {
 public:
  using ParameterEditor = absl::FunctionRef<void(Parameters&)>;

  // `edit_parameters` may override what the seed selects. `log_level` does not affect the result.
  Simulation(uint64_t seed, spdlog::level::level_enum log_level, ParameterEditor edit_parameters);

  // Starts every process and creates the volumes.
  [[nodiscard]] bool start_cluster();
  void attach_volumes();
  // Attaches the volumes, runs the seed's random faults and commands, and ends the faults.
  [[nodiscard]] bool run_faults();
  // Stops the guests, waits for convergence, and reads every volume and every copy.
  [[nodiscard]] bool check_recovery();
  // Cuts each owner off from some members, and requires a write to commit on the other three.
  [[nodiscard]] bool check_progress();

  [[nodiscard]] bool run_for(Duration duration);
  // Calls `step` periodically until it returns no remaining problem. A timeout is a violation.
  [[nodiscard]] bool poll_until_resolved(absl::FunctionRef<std::string()> step);

  Cluster& get_cluster() { return cluster_; }
  Operator& get_operator() { return operator_; }
  SnapshotClient& get_snapshot_client() { return snapshot_client_; }
  TransferClient& get_transfer_client() { return transfer_client_; }
  MetadataLoss& get_metadata_loss() { return metadata_loss_; }
  SimulationResult get_result() const;

 private:
  enum class WriteOutcome : uint8_t { kCommitted, kMemberLost, kStalled };

  // kMemberLost: the write stalled, and one of the three was removed or its damaged store failed.
  WriteOutcome write_with_three_members(MonitoredVolume& volume);
  bool wait_for_stable_record(const MonitoredVolume& volume);
  bool converge_cluster();
  // Takes the operator's next steps. Returns the first remaining problem, or an empty string.
  std::string continue_convergence();
  void send_recovery_commands();
  bool check_guest_reads();
  bool check_copies();
  bool check_snapshot_reads();
  bool check_reports();
  bool run_command(Command command, MonitoredVolume& volume);
  std::string draw_live_host();

  Environment environment_;
  TraceLogger logger_;
  Cluster cluster_;
  Operator operator_{cluster_};
  SnapshotClient snapshot_client_{cluster_, operator_};
  TransferClient transfer_client_{cluster_, operator_};
  FaultInjector faults_{cluster_, operator_};
  MetadataLoss metadata_loss_{cluster_};
  WaitResolver wait_resolver_{cluster_, operator_};
};

// Runs all phases with the seed's own parameters.
SimulationResult run_simulation(uint64_t seed,
                                spdlog::level::level_enum log_level = spdlog::level::off);

}  // namespace remora::sim
