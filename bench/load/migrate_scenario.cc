#include "bench/load/migrate_scenario.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/status_macros.h"
#include "bench/load/text_report.h"

namespace remora::bench {
namespace {

// The VM's host before the first migration and after each one.
absl::StatusOr<std::vector<std::string>> plan_route(const Cluster& cluster,
                                                    const MigrateOptions& options) {
  REMORA_ASSIGN_OR_RETURN(const std::vector<std::string> usable_hosts,
                          cluster.list_usable_hosts(kCopyCount));
  const std::vector<std::string>& hosts = options.hosts.empty() ? usable_hosts : options.hosts;
  std::vector<std::string> route;
  for (int index = 0; index <= options.migration_count; ++index) {
    const std::string& host = hosts[index % hosts.size()];
    if (std::ranges::find(usable_hosts, host) == usable_hosts.end()) {
      return absl::InvalidArgumentError("host " + host + " is unknown, down or draining");
    }
    if (!route.empty() && route.back() == host) {
      return absl::InvalidArgumentError(
          fmt::format("migration {} has {} as both source and destination", index, host));
    }
    route.push_back(host);
  }
  return route;
}

absl::Status run_migrations(Session& session, std::vector<Instance>& instances,
                            const std::vector<std::string>& route, const MigrateOptions& options) {
  session.get_monitor().start_measured_phase("migrating");
  Histogram pauses;
  Json pauses_ms = Json::array();
  for (size_t index = 1; index < route.size(); ++index) {
    std::vector<Move> moves;
    moves.reserve(instances.size());
    for (Instance& instance : instances) moves.push_back({&instance, route[index]});
    REMORA_ASSIGN_OR_RETURN(const std::vector<Seconds> new_pauses,
                            migrate_together(session, moves, options.migration));
    for (const Seconds pause : new_pauses) {
      pauses.record(std::chrono::round<std::chrono::nanoseconds>(pause));
      pauses_ms.push_back(to_milliseconds(pause));
    }
    Json& result = session.get_result();
    result["migration_count"] = index;
    result.update(summarize_pauses(pauses));
    result["pauses_ms"] = pauses_ms;
    REMORA_RETURN_IF_ERROR(session.sleep_for(options.interval));
  }
  return absl::OkStatus();
}

absl::Status wait_for_final_placement(Session& session, const Instance& instance) {
  session.get_monitor().start_unmeasured_phase("copying");
  VolumeStatus status;
  REMORA_RETURN_IF_ERROR(session.wait_until(
      "three full copies remain, one on " + instance.host, [&]() -> absl::StatusOr<bool> {
        REMORA_ASSIGN_OR_RETURN(status, session.get_cluster().get_volume(instance.volume_name));
        return status.is_local_to(instance.host) && status.replica_hosts.size() == kCopyCount &&
               status.count_complete_copies() == kCopyCount;
      }));
  session.get_result().update({{"owner", status.owner}, {"replica_hosts", status.replica_hosts}});
  return absl::OkStatus();
}

}  // namespace

absl::Status run_migrate(Session& session, const MigrateOptions& options) {
  REMORA_ASSIGN_OR_RETURN(const std::vector<std::string> route,
                          plan_route(session.get_cluster(), options));
  session.get_result()["mode"] = get_mode_name(options.migration.mode);
  session.get_monitor().start_unmeasured_phase("prefill");
  std::vector<Instance> instances;
  for (WorkloadOptions workload = options.workload; std::ssize(instances) < options.vm_count;
       ++workload.seed) {
    REMORA_ASSIGN_OR_RETURN(
        instances.emplace_back(),
        session.create_instance(kDatabaseGroup, route.front(), options.size_bytes, workload));
  }
  for (const Instance& instance : instances) {
    REMORA_RETURN_IF_ERROR(instance.machine->start_workload(instance.workload));
  }
  const VolumeWatcher& watcher = session.watch_volume(instances.front().volume_name);
  REMORA_RETURN_IF_ERROR(session.warm_up(options.warm_up));
  REMORA_RETURN_IF_ERROR(run_migrations(session, instances, route, options));
  for (const Instance& instance : instances) {
    REMORA_RETURN_IF_ERROR(wait_for_final_placement(session, instance));
  }
  REMORA_RETURN_IF_ERROR(session.stop_workloads());
  session.get_result().update(watcher.summarize());
  for (const Instance& instance : instances) {
    REMORA_RETURN_IF_ERROR(session.read_back(*instance.machine, instance.workload));
  }
  return absl::OkStatus();
}

}  // namespace remora::bench
