#pragma once

#include "base/error.h"
#include "placement/commands/control_plane_layout.h"
#include "placement/control/context.h"
#include "placement/state/etcd_probe.h"

namespace remora::placement {

// The reply to kCheckLeader of an instance that could succeed the leader. One of version 0.5.0 or
// earlier cannot, and gives no reason.
inline constexpr ErrorReason kStandby("standby");

// Decides whether etcd and the placement service survive the reboot of a host's machine.
class ControlPlaneGuard {
 public:
  // By endpoint, why each does not count, or an empty string.
  struct Liveness {
    std::map<std::string, std::string> etcd_members;
    std::map<std::string, std::string> placement_instances;
    std::string alias_error;  // If set, the host's services are unknown.
  };

  ControlPlaneGuard(Context context, Network& network, ControlPlaneLayout layout,
                    std::string own_endpoint)
      : context_(context),
        network_(network),
        layout_(std::move(layout)),
        own_endpoint_(std::move(own_endpoint)) {}

  // Probes only the services that the request may interrupt. `done` may run inside the call.
  void probe_services(const proto::StartMaintenanceRequest& request,
                      Callback<void(const Liveness&)> done);
  // Returns why `host` must stay up if all hosts with a grant go down, or an empty string.
  std::string describe_risk(const std::string& host, const Liveness& liveness) const;
  // True if this instance, an etcd member or an alias is known to be on the machine of `host`, or
  // if this instance may go down: the addresses of its standbys are unknown.
  bool may_have_needed_service(const std::string& host) const;
  // Returns describe_risk() for each host that has a grant and a service that cannot go down. A
  // grant may have skipped the probes, or precede a failure.
  std::map<std::string, std::string> list_grant_risks(
      const std::vector<std::string>& failed_etcd_members) const;
  // Probes the known placement instances again, if the host of this one has a grant.
  void refresh_instances(Callback<void()> done);
  // Returns the endpoints of the etcd members that accept no write, and whose hosts have no grant.
  // See EtcdProbe::check_etcd().
  void list_failed_etcd_members(bool allows_cached,
                                Callback<void(const std::vector<std::string>&)> done);

 private:
  // Returns the host on the machine of `endpoint`, or an empty string.
  std::string find_host(const std::string& endpoint) const;
  // Returns why a mistyped alias may hide that one of the endpoints is on `host`, or an empty
  // string.
  std::string find_alias_error(const std::string& host, const Liveness& liveness) const;
  void probe_instances(const std::shared_ptr<Liveness>& liveness, Callback<void()> done);
  void probe_instance(const std::string& endpoint, StatusCallback done);

  Context context_;
  Network& network_;
  ControlPlaneLayout layout_;
  std::string own_endpoint_;
  std::map<std::string, rpc::Channel> instance_channels_;
  std::map<std::string, EtcdProbe> etcd_probes_;
  // From the last probe of the placement instances.
  std::map<std::string, std::string> probed_instances_{{own_endpoint_, ""}};
  Lifetime lifetime_;
};

}  // namespace remora::placement
