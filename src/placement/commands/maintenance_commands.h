#pragma once

#include "placement/commands/command_limits.h"
#include "placement/commands/control_plane_guard.h"
#include "placement/commands/member_confirmation.h"
#include "placement/control/context.h"
#include "placement/control/maintenance_registry.h"
#include "placement/control/reconciler.h"

namespace remora::placement {

// `host maintenance` and `host plan`. `done` may run inside the call.
class MaintenanceCommands {
 public:
  using ReadinessReply = ResultCallback<proto::HostReadiness>;

  MaintenanceCommands(Context context, Reconciler& reconciler, MaintenanceRegistry& registry,
                      ControlPlaneGuard& control_plane)
      : context_(context),
        reconciler_(reconciler),
        registry_(registry),
        control_plane_(control_plane) {}

  // A grant rests on heartbeats, host reports and volume records that are newer than the call.
  void start_maintenance(const proto::StartMaintenanceRequest& request, const CommandLimits& limits,
                         ReadinessReply done);
  void end_maintenance(const proto::NamedHostRequest& request, const CommandLimits& limits,
                       ReadinessReply done);
  void plan_maintenance(const proto::PlanMaintenanceRequest& request,
                        ResultCallback<proto::MaintenancePlan> done);

 private:
  // Not stored, because only the return of VMs depends on it, and it must end with its cycle.
  struct ReturnReservation {
    uint64_t cycle_id = 0;
    Instant end_time;
  };

  struct ProbeResults {
    ControlPlaneGuard::Liveness liveness;
    Confirmations confirmations;
  };

  bool is_reserved_by_other_cycle(const std::string& host, uint64_t cycle_id) const;
  void check_request(const proto::StartMaintenanceRequest& request, ReadinessReply done);
  void refresh_state(const proto::StartMaintenanceRequest& request, const ProbeResults& probes,
                     ReadinessReply done);
  void grant_request(const proto::StartMaintenanceRequest& request, const ProbeResults& probes,
                     ReadinessReply done);
  void read_volumes(const HostView& host, StatusCallback done);
  void await_switchovers(Callback<void()> done);

  Context context_;
  Reconciler& reconciler_;
  MaintenanceRegistry& registry_;
  ControlPlaneGuard& control_plane_;
  std::map<std::string, ReturnReservation> reservations_;  // By host.
  Lifetime lifetime_;
};

}  // namespace remora::placement
