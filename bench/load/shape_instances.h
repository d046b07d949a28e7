// The VMs of a shape on a cluster, for the scenarios that drain their host.
#pragma once

#include <span>

#include "bench/load/drain_scenario.h"

namespace remora::bench {

class ShapeInstances {
 public:
  ShapeInstances(Session& session, const DrainOptions& options)
      : session_(session),
        cluster_(session.get_cluster()),
        options_(options),
        source_plans_(plan_source_instances(options.shape)) {}

  // Creates and fills the volumes, ages the stores, and waits for the copies.
  absl::Status prepare_instances();
  absl::Status wait_for_copies();
  absl::Status start_workloads();
  // Stops the workloads and checks every volume's content.
  absl::Status read_back();

  // Each VM of the source goes to the host that receives the least data, among those without a full
  // copy of it. Without an `excluded_host`, the first database goes to get_destination().
  absl::StatusOr<std::vector<Move>> plan_moves(const std::string& excluded_host = "");

  // Those of the source, with the databases first, and then those of the other hosts.
  std::vector<Instance>& get_instances() { return instances_; }
  const Instance& get_database() const { return instances_.front(); }
  const std::string& get_source() const { return source_; }
  const std::string& get_destination() const { return destination_; }

 private:
  absl::Status attach_instances();
  absl::Status attach_first_database();
  absl::Status attach_to_host(const std::string& host, std::span<const InstancePlan> plans);

  Session& session_;
  const Cluster& cluster_;
  const DrainOptions& options_;
  const std::vector<InstancePlan> source_plans_;
  std::string source_;
  std::string destination_;
  std::vector<std::string> other_hosts_;
  std::vector<Instance> instances_;
};

// Calls `run_scenario`, on a new dev cluster if `options` asks for one.
absl::Status run_on_cluster(Session& session, const DrainOptions& options,
                            absl::FunctionRef<absl::Status()> run_scenario);

}  // namespace remora::bench
