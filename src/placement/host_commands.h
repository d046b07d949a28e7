#pragma once

#include <string>

#include "placement/context.h"
#include "placement/maintenance_registry.h"
#include "placement/progress_tracker.h"
#include "placement/reconciler.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// The commands that drain, remove and describe hosts. `done` may run inside the call.
class HostCommands {
 public:
  HostCommands(Context context, Reconciler& reconciler, MaintenanceRegistry& maintenance)
      : context_(context),
        reconciler_(reconciler),
        maintenance_(maintenance),
        progress_(context, reconciler) {}

  void set_draining(const proto::SetHostDrainingRequest& request,
                    ResultCallback<proto::Empty> done);
  void remove_host(const proto::NamedHostRequest& request,
                   ResultCallback<proto::HostReadiness> done);
  void list_hosts(const proto::ListHostsRequest& request,
                  ResultCallback<proto::ListHostsResponse> done);
  void get_cluster_status(const proto::Empty& request, ResultCallback<proto::ClusterStatus> done);

 private:
  void write_policy(const std::string& host, const proto::HostPolicy& policy, StatusCallback done);
  void unregister_if_empty(const HostView& host, ResultCallback<proto::HostReadiness> done);
  proto::HostStatus make_host_status(const HostView& host) const;

  Context context_;
  Reconciler& reconciler_;
  MaintenanceRegistry& maintenance_;
  ProgressTracker progress_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
