#include "placement/commands/maintenance_commands.h"

#include "placement/commands/attachment_commands.h"
#include "placement/health/maintenance_check.h"
#include "placement/planning/maintenance_planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr uint32_t kDefaultMaxDowntimeSeconds = 3600;
constexpr size_t kHostsPerSlice = 8;

absl::Status make_ended_error(const std::string& host) {
  return absl::AbortedError(fmt::format("the maintenance of host '{}' was ended", host));
}

// Returns `host` and the hosts that share a volume with it.
std::vector<std::string> list_related_hosts(Context context, const std::string& host) {
  std::set<std::string> names{host};
  for (const auto& [volume, record] : context.catalog.get_volumes_on(host)) {
    names.insert(record->attachment().host());
    for (const proto::Member& member : record->members()) names.insert(member.host());
  }
  return {names.begin(), names.end()};
}

}  // namespace

void MaintenanceCommands::start_maintenance(const proto::StartMaintenanceRequest& request,
                                            ReadinessReply done) {
  if (request.is_repeated() &&
      context_.hosts.get_host(request.host()).maintenance != proto::MAINTENANCE_STATE_NONE) {
    return check_request(request, std::move(done));
  }
  auto change = [request](MaintenanceRegistry::Entry& entry) {
    if (!entry && request.is_repeated()) return make_ended_error(request.host());
    if (!entry) entry.emplace().set_state(proto::MAINTENANCE_STATE_REQUESTED);
    const uint32_t seconds = request.max_downtime_seconds();
    entry->set_max_downtime_seconds(seconds != 0 ? seconds : kDefaultMaxDowntimeSeconds);
    return absl::OkStatus();
  };
  auto record_request = [this, request, change](const HostView* host, ReadinessReply done) {
    registry_.change_entry(
        host->name, change,
        [this, request, done = std::move(done)](const absl::Status& status) mutable {
          status.ok() ? check_request(request, std::move(done)) : done(status);
        });
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), record_request));
}

// A waiting caller is answered from the caches. Only a request that they permit costs more.
void MaintenanceCommands::check_request(const proto::StartMaintenanceRequest& request,
                                        ReadinessReply done) {
  const HostView& host = context_.hosts.get_host(request.host());
  const proto::HostReadiness readiness =
      check_downtime(context_, host, request.allows_attached_volumes());
  if (!readiness.is_ready()) return done(readiness);
  // A probe can take seconds, so the reports and records are read afterwards.
  control_plane_.probe_services(
      request, [this, &host, request, done = std::move(done)](const auto& liveness) mutable {
        auto grant = [=, this, done = std::move(done)](const absl::Status& status) mutable {
          status.ok() ? grant_request(request, liveness, std::move(done)) : done(status);
        };
        context_.monitor.await_reports(list_related_hosts(context_, host.name),
                                       [this, &host, grant = std::move(grant)]() mutable {
                                         read_volumes(host, std::move(grant));
                                       });
      });
}

void MaintenanceCommands::grant_request(const proto::StartMaintenanceRequest& request,
                                        const ControlPlaneGuard::Liveness& liveness,
                                        ReadinessReply done) {
  const auto readiness = std::make_shared<proto::HostReadiness>();
  auto change = [this, request, liveness, readiness](MaintenanceRegistry::Entry& entry) {
    if (!entry) return make_ended_error(request.host());
    *readiness = check_downtime(context_, context_.hosts.get_host(request.host()),
                                request.allows_attached_volumes());
    readiness->set_control_plane_risk(control_plane_.describe_risk(request.host(), liveness));
    if (!readiness->control_plane_risk().empty()) readiness->set_is_ready(false);
    if (readiness->is_ready()) entry->set_state(proto::MAINTENANCE_STATE_GRANTED);
    return absl::OkStatus();
  };
  registry_.change_entry(
      request.host(), change,
      [this, host = request.host(), had_grant = context_.hosts.get_host(request.host()).has_grant(),
       readiness, done = std::move(done)](absl::Status status) mutable {
        if (!status.ok()) return done(status);
        if (!had_grant && readiness->is_ready()) {
          proto::Event event = metadata::make_event(metadata::kPlacementActor, "grant maintenance");
          event.set_host(host);
          context_.events.record_event(event);
        }
        done(*readiness);
      });
}

// The catalog can lag without bound. The host's report names the volumes that it would omit.
void MaintenanceCommands::read_volumes(const HostView& host, StatusCallback done) {
  std::set<VolumeId> volumes;
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    volumes.insert(volume);
  }
  for (const ReplicaView& replica : host.replicas) volumes.insert(replica.volume);
  const auto status = std::make_shared<absl::Status>();
  const auto read_volume = [this, status](VolumeId volume, const auto& finish) {
    context_.catalog.read_volume(volume, [status, finish](const auto& result) {
      if (!absl::IsNotFound(result.status())) status->Update(result.status());
      finish();
    });
  };
  run_in_parallel(volumes, read_volume,
                  [status, done = std::move(done)]() mutable { done(*status); });
}

void MaintenanceCommands::end_maintenance(const proto::NamedHostRequest& request,
                                          ReadinessReply done) {
  auto end = [this, request](const HostView* host, ReadinessReply done) {
    if (request.is_repeated()) return done(check_catch_up(context_, *host));
    registry_.erase_entry(host->name,
                          [this, host, done = std::move(done)](const absl::Status& status) mutable {
                            status.ok() ? done(check_catch_up(context_, *host)) : done(status);
                          });
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), end));
}

// A plan from the record of a VM that has just migrated would move it from its former host.
void MaintenanceCommands::await_switchovers(Callback<void()> done) {
  const auto names = std::make_shared<std::set<std::string>>();
  const auto add_prepared_volumes = [this, names](const std::string& host) {
    for (const auto& [volume, record] : context_.catalog.get_volumes_on(host)) {
      if (record->has_successor()) names->insert(record->name());
    }
  };
  const auto read_volume = [this](const std::string& name, const auto& finish) {
    read_current_volume(context_, name, [finish](const auto& /*volume*/) { finish(); });
  };
  visit_in_slices(context_.loop, lifetime_, context_.monitor.list_hosts(), kHostsPerSlice,
                  add_prepared_volumes, [=, done = std::move(done)]() mutable {
                    run_in_parallel(*names, read_volume, std::move(done));
                  });
}

void MaintenanceCommands::plan_maintenance(const proto::PlanMaintenanceRequest& request,
                                           ResultCallback<proto::MaintenancePlan> done) {
  for (const std::string& name : request.hosts()) {
    if (!context_.monitor.is_registered(name)) return done(make_unknown_host_error(name));
  }
  auto compute_plan = [this, request, done = std::move(done)]() mutable {
    std::vector<const HostView*> hosts;
    for (const std::string& name : context_.monitor.list_hosts()) {
      hosts.push_back(&context_.hosts.get_host(name));
    }
    const auto planner = std::make_shared<MaintenancePlanner>(hosts, request);
    auto add_volumes = [this, planner,
                        added = std::make_shared<std::set<VolumeId>>()](const HostView* host) {
      for (const auto& [volume, record] : context_.catalog.get_volumes_on(host->name)) {
        if (added->insert(volume).second) planner->add_volume(context_.make_layout(*record));
      }
    };
    auto plan_batches = [this, planner, done = std::move(done)]() mutable {
      const auto plan = std::make_shared<proto::MaintenancePlan>();
      visit_in_slices(
          context_.loop, lifetime_, planner->form_batches(), 1,
          [planner, plan](const auto& batch) { *plan->add_batches() = planner->plan_moves(batch); },
          [plan, done = std::move(done)]() mutable { done(std::move(*plan)); });
    };
    visit_in_slices(context_.loop, lifetime_, hosts, kHostsPerSlice, add_volumes,
                    std::move(plan_batches));
  };
  reconciler_.call_when_planned([this, compute_plan = std::move(compute_plan)]() mutable {
    await_switchovers(std::move(compute_plan));
  });
}

}  // namespace remora::placement
