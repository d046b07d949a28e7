#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "bench/load/cluster.h"
#include "cli/client/placement_client.h"
#include "cli/dev/launched_process.h"
#include "daemon/command_relay.h"
#include "etcd/test_cluster.h"
#include "simulation/fleet/options.h"

namespace remora::fleet {

// The real processes under test: a three-member etcd with TLS and access control, and two
// instances of `remora placement`. Destruction kills them and deletes their data. Thread-safe.
class ControlPlane {
 public:
  explicit ControlPlane(const FleetOptions& options);
  ~ControlPlane();

  // Returns once an instance leads.
  absl::Status start(const std::vector<std::string>& host_names);

  const TestCluster& get_etcd() const { return etcd_; }
  const bench::Cluster& get_cli() const { return cli_; }
  // The same CLI through a command socket, as on a hypervisor.
  const bench::Cluster& get_relayed_cli() const { return relayed_cli_; }
  std::string get_placement_config_path() const { return directory_.get_path("placement0.toml"); }
  // The client belongs to one thread.
  absl::StatusOr<cli::PlacementClient> connect_client() const;

  // Kills the leader, and returns the time until the other instance has answered `volume show` of
  // `volume_name`. Then restarts the killed instance.
  absl::StatusOr<Seconds> measure_failover(const std::string& volume_name);
  // The peak resident memory so far, and the size of the largest etcd database.
  Json summarize_resources();
  Seconds get_leader_cpu_time();

 private:
  absl::Status launch_instance(size_t index);
  absl::StatusOr<Process> find_instance(size_t index) const;
  void record_placement_memory();

  const FleetOptions& options_;
  TestCluster etcd_;
  TemporaryDirectory directory_;
  TemporaryDirectory relayed_client_directory_;
  TlsFiles placement_files_;
  bench::Cluster cli_;
  bench::Cluster relayed_cli_;
  std::unique_ptr<CommandRelay> relay_;
  std::mutex mutex_;  // Guards the next two, and excludes concurrent failovers.
  size_t leader_index_ = 0;
  uint64_t peak_placement_bytes_ = 0;
};

}  // namespace remora::fleet
