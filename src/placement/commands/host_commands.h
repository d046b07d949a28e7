#pragma once

#include <string>

#include "placement/commands/command_limits.h"
#include "placement/commands/control_plane_guard.h"
#include "placement/commands/volume_ranking.h"
#include "placement/control/context.h"
#include "placement/control/maintenance_registry.h"
#include "placement/control/reconciler.h"
#include "placement/health/progress_tracker.h"
#include "placement/state/continuation.h"
#include "placement/state/etcd_probe.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// The commands that drain, remove and describe hosts. `done` may run inside the call.
class HostCommands {
 public:
  HostCommands(Context context, Reconciler& reconciler, MaintenanceRegistry& maintenance,
               ControlPlaneGuard& control_plane)
      : context_(context),
        reconciler_(reconciler),
        maintenance_(maintenance),
        control_plane_(control_plane),
        progress_(context, reconciler),
        etcd_probe_(context.loop, context.store) {}

  void set_draining(const proto::SetHostDrainingRequest& request, const CommandLimits& limits,
                    ResultCallback<proto::Empty> done);
  void remove_host(const proto::NamedHostRequest& request, const CommandLimits& limits,
                   ResultCallback<proto::HostReadiness> done);
  void discard_store(const proto::StoreRequest& request, const CommandLimits& limits,
                     ResultCallback<proto::Empty> done) {
    forward_request(rpc::kHostDiscardStore, request, limits, std::move(done));
  }
  void readmit_store(const proto::StoreRequest& request, const CommandLimits& limits,
                     ResultCallback<proto::Empty> done) {
    forward_request(rpc::kHostReadmitStore, request, limits, std::move(done));
  }
  void rank_volumes(const proto::RankVolumesRequest& request,
                    ResultCallback<proto::VolumeRanking> done) {
    placement::rank_volumes(context_, lifetime_, request, std::move(done));
  }
  void list_hosts(const proto::ListHostsRequest& request,
                  ResultCallback<proto::ListHostsResponse> done);
  void get_cluster_status(const proto::ClusterStatusRequest& request,
                          ResultCallback<proto::ClusterStatus> done);

 private:
  using VersionedPolicy = metadata::Versioned<proto::HostPolicy>;

  static constexpr Duration kStoreCommandTimeout = 60s;

  void forward_request(const rpc::Method<proto::StoreRequest, proto::Empty>& method,
                       const proto::StoreRequest& request, const CommandLimits& limits,
                       ResultCallback<proto::Empty> done) {
    auto call_host = [this, method, request, deadline = limits.deadline](const HostView* host,
                                                                         auto done) {
      proto::StoreRequest forwarded = request;
      *forwarded.mutable_deadline() = context_.monitor.convert_deadline(host->name, deadline);
      context_.monitor.call_host(host->name, method, forwarded, kStoreCommandTimeout,
                                 std::move(done));
    };
    context_.monitor.refresh_host(request.host(), on_success(std::move(done), call_host));
  }
  // Also writes an unchanged policy, so that no delayed swap of an earlier command can be applied
  // afterwards.
  void change_policy(const std::string& host, CommandDeadline deadline,
                     const std::function<void(proto::HostPolicy&)>& change,
                     ResultCallback<proto::Empty> done);
  // Passes a default policy with revision zero if the host has none.
  void read_policy(const std::string& host, ResultCallback<VersionedPolicy> done);
  // Fails with kUnavailable after `deadline`, or if the host's policy no longer has `revision`.
  void execute_if_unchanged(const std::string& host, Revision revision, CommandDeadline deadline,
                            Transaction transaction, ResultCallback<Revision> done);
  proto::HostReadiness check_removal(const HostView& host) const;
  void unregister_if_empty(const HostView& host, Revision policy_revision, CommandDeadline deadline,
                           ResultCallback<proto::HostReadiness> done);
  // Marks each of `drains` as incomplete if a guest on its host can take a volume back. They must
  // last until `done` runs.
  void confirm_drains(std::vector<proto::DrainStatus*> drains, Callback<void()> done);
  void describe_hosts(std::vector<std::string> names, bool awaits_reports,
                      ResultCallback<proto::ListHostsResponse> done);
  void describe_cluster(const absl::Status& etcd_status,
                        const std::vector<std::string>& failed_etcd_members,
                        ResultCallback<proto::ClusterStatus> done);
  proto::HostStatus make_host_status(const HostView& host) const;

  Context context_;
  Reconciler& reconciler_;
  MaintenanceRegistry& maintenance_;
  ControlPlaneGuard& control_plane_;
  ProgressTracker progress_;
  EtcdProbe etcd_probe_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
