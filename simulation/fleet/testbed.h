#pragma once

#include "patch/leader_client.h"
#include "simulation/fleet/options.h"
#include "simulation/placement/fake_cluster.h"

namespace remora::fleet {

// Two placement instances and a fleet of simulated hosts, on the virtual clock. Host `index` is in
// domain `index % domain_count`.
class Testbed : public placement::FakeCluster {
 public:
  explicit Testbed(const FleetOptions& options);

  // Creates and attaches the volumes through the placement service.
  absl::Status create_volumes();
  absl::Status attach_volume(const std::string& name, const std::string& host);
  absl::Status migrate_volume(const std::string& name, const std::string& host);  // Prepared.
  absl::Status set_host_draining(const std::string& host, bool is_draining);
  // Crashes the leading instance, and restarts it once the other has had time to take over.
  void crash_leader();

  const FleetOptions& get_options() const { return options_; }
  patch::LeaderClient& get_leader() { return leader_; }
  // These two are totals since the start.
  double get_modelled_hours() const;
  double get_copied_tib();

  // Runs the simulation until `check` succeeds. Fails with a violated invariant, or with the last
  // error of `check` after a modelled year.
  absl::Status run_until(absl::FunctionRef<absl::Status()> check);
  // Runs until every volume and host has converged, and nothing has been copied for longer than
  // the planner delays any step. Returns the modelled hour in which copying ended.
  absl::StatusOr<double> run_until_converged();

 private:
  void scale_latency(sim::Latency& latency) const;
  void scale_etcd_latencies(Daemon& daemon) const;
  absl::Status check_convergence();
  template <class Request, class Response>
  absl::Status call_leader(const rpc::Method<Request, Response>& method, const Request& request);

  FleetOptions options_;
  patch::LeaderClient leader_;
};

}  // namespace remora::fleet
