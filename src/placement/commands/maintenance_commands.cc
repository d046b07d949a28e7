#include "placement/commands/maintenance_commands.h"

#include <absl/container/flat_hash_set.h>

#include "placement/commands/attachment_commands.h"
#include "placement/commands/resumable_guests.h"
#include "placement/health/maintenance_check.h"
#include "placement/planning/maintenance_planner.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kDefaultMaxDowntime = 3600s;  // Or the replacement delay, if that is longer.
constexpr size_t kHostsPerSlice = 8;

absl::Status make_ended_error(const std::string& host) {
  return absl::AbortedError(fmt::format("the maintenance of host '{}' was ended", host));
}

// A `cycle_id` of zero stands for the operators.
bool is_held_by(const MaintenanceRegistry::Entry& entry, uint64_t cycle_id) {
  return entry && (cycle_id == 0 ? !entry->ends_with_cycle() : entry->cycle_id() == cycle_id);
}

// Fails with kAlreadyExists if `request` is from a patch cycle, and another one holds `entry`.
absl::Status add_holder(const proto::StartMaintenanceRequest& request, Duration replacement_delay,
                        MaintenanceRegistry::Entry& entry) {
  const uint64_t cycle_id = request.cycle_id();
  if (request.is_repeated()) {
    return is_held_by(entry, cycle_id) ? absl::OkStatus() : make_ended_error(request.host());
  }
  if (!entry) {
    entry.emplace().set_state(proto::MAINTENANCE_STATE_REQUESTED);
    entry->set_max_downtime_seconds(std::max(kDefaultMaxDowntime, replacement_delay) / 1s);
    entry->set_ends_with_cycle(true);
  }
  if (cycle_id == 0) {
    entry->set_ends_with_cycle(false);
  } else if (entry->cycle_id() == 0 || entry->cycle_id() == cycle_id) {
    entry->set_cycle_id(cycle_id);
  } else {
    return absl::AlreadyExistsError("another patch cycle holds the maintenance");
  }
  if (request.max_downtime_seconds() != 0) {
    entry->set_max_downtime_seconds(request.max_downtime_seconds());
  }
  return absl::OkStatus();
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

// After kUnavailable a client resends its first request, which would undo an `--end` that followed
// the recording. After a reply with is_ready=false it polls, which records nothing.
ResultCallback<proto::HostReadiness> prevent_resend(const proto::StartMaintenanceRequest& request,
                                                    ResultCallback<proto::HostReadiness> done) {
  if (request.is_repeated() || request.cycle_id() != 0) return done;
  return [done = std::move(done)](absl::StatusOr<proto::HostReadiness> result) mutable {
    if (absl::IsUnavailable(result.status()) || absl::IsDeadlineExceeded(result.status()))
      result = proto::HostReadiness();
    done(std::move(result));
  };
}

}  // namespace

void MaintenanceCommands::start_maintenance(const proto::StartMaintenanceRequest& request,
                                            const CommandLimits& limits, ReadinessReply done) {
  if (request.is_repeated() &&
      is_held_by(registry_.find_entry(request.host()), request.cycle_id())) {
    return check_request(request, std::move(done));
  }
  auto record_request = [this, request, deadline = limits.deadline](const HostView* host,
                                                                    ReadinessReply done) {
    const auto change = [this, request](MaintenanceRegistry::Entry& entry) {
      return !is_held_by(entry, request.cycle_id()) &&
                     is_reserved_by_other_cycle(request.host(), request.cycle_id())
                 ? absl::AlreadyExistsError("another patch cycle has reserved the host")
                 : add_holder(request, context_.monitor.get_replacement_delay(), entry);
    };
    registry_.run_command(
        host->name, deadline, change,
        [this, request, done = std::move(done)](const absl::Status& status) mutable {
          if (status.ok()) return check_request(request, prevent_resend(request, std::move(done)));
          if (!absl::IsAlreadyExists(status)) return done(status);
          proto::HostReadiness readiness;
          readiness.set_is_held_by_other_cycle(true);
          done(readiness);
        });
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), record_request));
}

bool MaintenanceCommands::is_reserved_by_other_cycle(const std::string& host,
                                                     uint64_t cycle_id) const {
  const auto found = reservations_.find(host);
  return cycle_id != 0 && found != reservations_.end() && found->second.cycle_id != cycle_id &&
         context_.loop.get_time() < found->second.end_time;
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
        confirm_members(context_, host, [=, this, done = std::move(done)](auto results) mutable {
          refresh_state(request, {liveness, std::move(results)}, std::move(done));
        });
      });
}

void MaintenanceCommands::refresh_state(const proto::StartMaintenanceRequest& request,
                                        const ProbeResults& probes, ReadinessReply done) {
  const HostView& host = context_.hosts.get_host(request.host());
  auto grant = [=, this, &host, done = std::move(done)](const absl::Status& status) mutable {
    if (!status.ok()) return done(status);
    if (request.allows_attached_volumes()) return grant_request(request, probes, std::move(done));
    check_resumable_guests(
        context_, host, [=, this, done = std::move(done)](const auto& result) mutable {
          result.is_ready() ? grant_request(request, probes, std::move(done)) : done(result);
        });
  };
  context_.monitor.await_reports(
      list_related_hosts(context_, host.name),
      [this, &host, grant = std::move(grant)]() mutable { read_volumes(host, std::move(grant)); });
}

void MaintenanceCommands::grant_request(const proto::StartMaintenanceRequest& request,
                                        const ProbeResults& probes, ReadinessReply done) {
  const auto readiness = std::make_shared<proto::HostReadiness>();
  auto change = [this, request, probes, readiness](MaintenanceRegistry::Entry& entry) {
    if (!is_held_by(entry, request.cycle_id())) return make_ended_error(request.host());
    const HostView& host = context_.hosts.get_host(request.host());
    *readiness = check_downtime(context_, host, request.allows_attached_volumes(),
                                &probes.confirmations.stores);
    if (readiness->is_ready())
      add_unconfirmed_volumes(context_, host, probes.confirmations.volumes, *readiness);
    readiness->set_control_plane_risk(
        control_plane_.describe_risk(request.host(), probes.liveness));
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
                                          const CommandLimits& limits, ReadinessReply done) {
  auto end = [this, request, deadline = limits.deadline](const HostView* host,
                                                         ReadinessReply done) {
    if (request.cycle_id() != 0 && !is_reserved_by_other_cycle(host->name, request.cycle_id())) {
      reservations_[host->name] = {request.cycle_id(),
                                   context_.loop.get_time() + request.reservation_seconds() * 1s};
    }
    if (request.is_repeated()) return done(check_catch_up(context_, *host));
    registry_.release_entry(
        host->name, request.cycle_id(), deadline,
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
      if (!context_.catalog.get_destination(*record).empty()) names->insert(record->name());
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
                        added = absl::flat_hash_set<VolumeId>()](const HostView* host) mutable {
      for (const auto& [volume, record] : context_.catalog.get_volumes_on(host->name)) {
        if (added.insert(volume).second) planner->add_volume(context_.make_layout(*record));
      }
    };
    auto plan_batches = [this, planner, request, done = std::move(done)]() mutable {
      if (absl::Status status = planner->check_drain_targets(); !status.ok()) return done(status);
      const auto plan = std::make_shared<proto::MaintenancePlan>();
      auto batches = planner->form_batches();
      plan->set_total_batch_count(batches.size());
      // The moves of the omitted first batches decide where the later ones find their guests.
      auto add_batch = [planner, plan, request, index = uint32_t{0},
                        size_bytes = size_t{0}](const auto& batch) mutable {
        if (size_bytes > kMaxPageBytes ||
            (request.max_batch_count() != 0 &&
             std::cmp_equal(plan->batches_size(), request.max_batch_count())))
          return;
        proto::MaintenancePlan::Batch moves = planner->plan_moves(batch);
        if (index++ < request.first_batch_index()) return;
        size_bytes += moves.ByteSizeLong();
        *plan->add_batches() = std::move(moves);
      };
      visit_in_slices(context_.loop, lifetime_, std::move(batches), 1, std::move(add_batch),
                      [plan, done = std::move(done)]() mutable { done(std::move(*plan)); });
    };
    visit_in_slices(context_.loop, lifetime_, hosts, /*slice_size=*/1, std::move(add_volumes),
                    std::move(plan_batches));
  };
  reconciler_.call_when_planned([this, compute_plan = std::move(compute_plan)]() mutable {
    await_switchovers(std::move(compute_plan));
  });
}

}  // namespace remora::placement
