#pragma once

#include <string>

#include "placement/context.h"
#include "placement/reconciler.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// The commands on hosts. `done` may run inside the call.
class HostCommands {
 public:
  HostCommands(Context context, const Reconciler& reconciler)
      : context_(context), reconciler_(reconciler) {}

  void set_draining(const proto::SetHostDrainingRequest& request,
                    ResultCallback<proto::Empty> done);
  void list_hosts(const proto::ListHostsRequest& request,
                  ResultCallback<proto::ListHostsResponse> done);

 private:
  proto::HostStatus make_host_status(const HostView& host) const;
  std::string get_drain_wait_reason(const proto::VolumeRecord& record, const HostView& host) const;

  Context context_;
  const Reconciler& reconciler_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
