#include "bench/load/maintenance_scenario.h"

#include <mutex>

#include "base/status_macros.h"
#include "bench/load/histogram.h"
#include "bench/load/text_report.h"

namespace remora::bench {
namespace {

// Besides the database's own.
constexpr size_t kNeighbourThreadCount = 2;

class MaintenanceScenario final : public Hypervisor {
 public:
  MaintenanceScenario(Session& session, const MaintenanceOptions& options)
      : session_(session), cluster_(session.get_cluster()), options_(options) {}

  absl::Status run() {
    REMORA_RETURN_IF_ERROR(create_instances());
    for (const auto& [name, instance] : instances_) {
      REMORA_RETURN_IF_ERROR(instance.machine->start_workload(instance.workload));
    }
    const VolumeWatcher& watcher = session_.watch_volume(database_name_);
    REMORA_RETURN_IF_ERROR(session_.warm_up(options_.warm_up));
    REMORA_RETURN_IF_ERROR(session_.run_phase("before", options_.duration));
    REMORA_RETURN_IF_ERROR(patch_hosts());
    REMORA_RETURN_IF_ERROR(session_.run_phase("after", options_.duration));
    REMORA_RETURN_IF_ERROR(session_.stop_workloads());
    session_.get_result().update(watcher.summarize());
    for (const auto& [name, instance] : instances_) {
      REMORA_RETURN_IF_ERROR(session_.read_back(*instance.machine, instance.workload));
    }
    return absl::OkStatus();
  }

  absl::Status migrate_guests(const Destinations& destinations) override {
    std::vector<Move> moves;
    for (const auto& [volume, destination] : destinations) {
      if (!instances_.contains(volume)) {
        return absl::FailedPreconditionError("volume " + volume + " belongs to another guest");
      }
      moves.push_back({&instances_.at(volume), destination});
    }
    REMORA_ASSIGN_OR_RETURN(const std::vector<Seconds> pauses,
                            migrate_together(session_, moves, options_.migration));
    const std::scoped_lock lock(mutex_);
    for (const Seconds pause : pauses) {
      pauses_.record(std::chrono::duration_cast<std::chrono::nanoseconds>(pause));
    }
    return absl::OkStatus();
  }

  absl::Status patch_host(const std::string& host) override {
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"dev", "kill", host}));
    absl::Status status = session_.sleep_for(options_.reboot_time);
    status.Update(cluster_.run_command({"dev", "restart", host}));
    return status;
  }

 private:
  // The rate of a host's VM falls with its rank, as 1 / rank.
  absl::Status create_instances() {
    REMORA_ASSIGN_OR_RETURN(
        hosts_, cluster_.list_usable_hosts(kCopyCount + options_.orchestrator.batch_size));
    if (!options_.orchestrator.hosts.empty()) hosts_ = options_.orchestrator.hosts;
    session_.get_monitor().start_unmeasured_phase("prefill");
    REMORA_ASSIGN_OR_RETURN(Instance instance,
                            session_.create_instance(kDatabaseGroup, hosts_.front(),
                                                     options_.size_bytes, options_.workload));
    database_name_ = instance.volume_name;
    instances_.emplace(database_name_, instance);
    for (const std::string& host : hosts_) {
      const int neighbour_count = options_.volumes_per_host - (host == hosts_.front() ? 1 : 0);
      for (int rank = 1; rank <= neighbour_count; ++rank) {
        const WorkloadOptions workload{.write_rate = options_.neighbour_rate / rank,
                                       .read_rate = options_.neighbour_rate / rank,
                                       .seed = options_.workload.seed + instances_.size()};
        REMORA_ASSIGN_OR_RETURN(
            instance,
            session_.create_instance("neighbours", host, options_.neighbour_size_bytes, workload,
                                     1 + instances_.size() % kNeighbourThreadCount));
        instances_.emplace(instance.volume_name, instance);
      }
    }
    return absl::OkStatus();
  }

  absl::Status patch_hosts() {
    session_.get_monitor().start_measured_phase("during");
    Json& result = session_.get_result();
    result = {{"method", options_.orchestrator.method},
              {"mode", get_mode_name(options_.migration.mode)},
              {"volume_count", instances_.size()}};
    const absl::StatusOr<Json> report =
        run_orchestrator(cluster_, options_.orchestrator, session_.get_copy_timeout(), *this);
    if (!report.ok()) {
      for (const std::string& host : hosts_) {
        session_.add_cleanup_command({"host", "undrain", host});
        session_.add_cleanup_command({"host", "maintenance", host, "--end"});
      }
      return report.status();
    }
    result.update(*report);
    result.update(summarize_pauses(pauses_));
    for (const auto& [name, instance] : instances_) {
      REMORA_RETURN_IF_ERROR(session_.wait_until(
          name + " is local and has three complete copies", [&]() -> absl::StatusOr<bool> {
            REMORA_ASSIGN_OR_RETURN(const VolumeStatus status, cluster_.get_volume(name));
            return status.is_local_to(instance.host) &&
                   status.count_complete_copies() >= kCopyCount;
          }));
    }
    return absl::OkStatus();
  }

  Session& session_;
  const Cluster& cluster_;
  const MaintenanceOptions& options_;
  std::vector<std::string> hosts_;
  std::string database_name_;
  std::map<std::string, Instance> instances_;  // By volume name.
  std::mutex mutex_;                           // Guards `pauses_` while the orchestrator runs.
  Histogram pauses_;
};

}  // namespace

absl::Status run_maintenance(Session& session, const MaintenanceOptions& options) {
  return MaintenanceScenario(session, options).run();
}

}  // namespace remora::bench
