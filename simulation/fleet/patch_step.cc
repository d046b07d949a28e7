#include <spdlog/spdlog.h>

#include <set>

#include "simulation/fleet/latency_probe.h"
#include "simulation/fleet/steps.h"
#include "simulation/hosts/invariants.h"

namespace remora::fleet {
namespace {

class PatchCycle final : public bench::Hypervisor {
 public:
  PatchCycle(Testbed& testbed, const std::string& method)
      : testbed_(testbed),
        options_(testbed.get_options()),
        orchestrator_(options_.orchestrator),
        probe_(testbed) {
    orchestrator_.method = method;
  }

  absl::StatusOr<Json> run() {
    const Clock::time_point start_time = Clock::now();
    const uint64_t initial_bytes = testbed_.get_copied_bytes();
    REMORA_ASSIGN_OR_RETURN(const Revision first_revision,
                            testbed_.get_hosts().read_etcd_revision());
    REMORA_ASSIGN_OR_RETURN(
        Json report, bench::run_orchestrator(testbed_.get_control_plane().get_cli(), orchestrator_,
                                             Seconds(options_.timeout_s), *this));
    if (std::ssize(patched_hosts_) != options_.host_count) {
      return absl::InternalError(
          fmt::format("{} of {} hosts were patched", patched_hosts_.size(), options_.host_count));
    }
    report.update({{"patched_hours", options_.convert_to_modelled_hours(Clock::now() - start_time)},
                   {"patched_tib", convert_to_tib(testbed_.get_copied_bytes() - initial_bytes)},
                   {"latencies", probe_.summarize()},
                   {"failover_s", failover_times_}});
    spdlog::info("waiting for convergence after {}", bench::format_json(report));
    REMORA_ASSIGN_OR_RETURN(const Clock::time_point end_time, testbed_.wait_until_converged());
    REMORA_ASSIGN_OR_RETURN(const Revision last_revision,
                            testbed_.get_hosts().read_etcd_revision());
    report.update({{"converged_hours", options_.convert_to_modelled_hours(end_time - start_time)},
                   {"converged_tib", convert_to_tib(testbed_.get_copied_bytes() - initial_bytes)},
                   {"etcd_write_count", last_revision - first_revision}});
    return report;
  }

  // A host migrates one VM at a time.
  absl::Status migrate_guests(const Destinations& destinations) override {
    REMORA_ASSIGN_OR_RETURN(cli::PlacementClient client,
                            testbed_.get_control_plane().connect_client());
    REMORA_RETURN_IF_ERROR(client.find_leader());
    for (const auto& [volume, destination] : destinations) {
      REMORA_RETURN_IF_ERROR(probe_.measure_migration(
          client, volume, destination, options_.convert_to_real_time(kMemoryCopyTime)));
    }
    return absl::OkStatus();
  }

  absl::Status patch_host(const std::string& host) override {
    HostThread& hosts = testbed_.get_hosts();
    if (!hosts.call([&](SimulatedFleet& fleet) { return fleet.list_guests(host).empty(); })) {
      return absl::InternalError(host + " was granted its maintenance while it had guests");
    }
    hosts.stop_host(host);
    const int min_copy_count = orchestrator_.method == "drain" ? kCopyCount : kCopyCount - 1;
    absl::Status status = hosts.call([&](SimulatedFleet& fleet) {
      return check_stopped_host(fleet.get_data(), host, min_copy_count);
    });
    status.Update(testbed_.sleep_for(options_.convert_to_real_time(kRebootTime)));
    status.Update(testbed_.boot_host(host));
    status.Update(record_patch(host));
    if (!status.ok()) spdlog::error("patch of {}: {}", host, status.ToString());
    return status;
  }

 private:
  // The failovers are spread evenly over the cycle.
  absl::Status record_patch(const std::string& host) {
    const std::scoped_lock lock(mutex_);
    patched_hosts_.insert(host);
    const auto patched_count = std::ssize(patched_hosts_);
    if (patched_count % orchestrator_.batch_size == 0) {
      spdlog::info("{} of {} hosts are patched", patched_count, options_.host_count);
    }
    const auto due_count =
        patched_count * (options_.failover_count + 1) / (options_.host_count + 1);
    if (due_count <= std::ssize(failover_times_)) return absl::OkStatus();
    REMORA_ASSIGN_OR_RETURN(const Seconds time, testbed_.get_control_plane().measure_failover(
                                                    Testbed::get_volume_name(0)));
    failover_times_.push_back(bench::to_seconds(time));
    return absl::OkStatus();
  }

  Testbed& testbed_;
  const FleetOptions& options_;
  bench::OrchestratorOptions orchestrator_;
  LatencyProbe probe_;
  std::mutex mutex_;  // Guards the next two while the orchestrator runs.
  std::set<std::string> patched_hosts_;
  std::vector<double> failover_times_;
};

}  // namespace

absl::StatusOr<Json> run_patch_step(Testbed& testbed, const std::string& method) {
  return PatchCycle(testbed, method).run();
}

}  // namespace remora::fleet
