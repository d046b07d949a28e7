// Limits the commands of certificates with the hypervisor role. docs/security.md has the rules.
//
// libvirt runs no hook on the source when a migration begins. A domain's UUID therefore proves that
// a host was given the domain, and a host's certificate cannot read the UUIDs of other hosts.
#pragma once

#include <string>

#include "io/network.h"
#include "placement/commands/attachment_commands.h"
#include "placement/control/context.h"
#include "placement/state/continuation.h"
#include "proto/admin.pb.h"
#include "proto/maintenance.pb.h"
#include "proto/volumes.pb.h"

namespace remora::placement {

// The rules for one certificate. Performs no I/O.
class HypervisorPolicy {
 public:
  HypervisorPolicy(std::string certificate_name, const HostTable& hosts);

  // Each fails with kPermissionDenied, or narrows `request` so that it stays permitted if another
  // host has attached the volume since `record` was read.
  absl::Status restrict_request(proto::AttachVolumeRequest& request,
                                const proto::VolumeRecord& record) const;
  absl::Status restrict_request(proto::DetachVolumeRequest& request,
                                const proto::VolumeRecord& record) const;
  absl::Status restrict_request(proto::MigrateVolumeRequest& request,
                                const proto::VolumeRecord& record) const;
  absl::Status restrict_request(proto::VolumeUpdate& request,
                                const proto::VolumeRecord& record) const;
  // Any other command on a volume needs its attachment.
  absl::Status restrict_request(google::protobuf::Message& request,
                                const proto::VolumeRecord& record) const;

  absl::Status check_creation(const proto::CreateVolumeRequest& request) const;
  absl::Status check_deletion(const proto::NamedVolumeRequest& request,
                              const proto::VolumeRecord& record) const;
  absl::Status check_abort(const proto::VolumeRecord& record) const;
  absl::Status check_fencing(const proto::VolumeRecord& record) const;
  absl::Status make_denial(const std::string& action) const;

  // True also for a certificate that belongs to no host, as that of a cluster manager.
  bool acts_for(const std::string& host) const { return host_.empty() || host == host_; }
  // Whether the host is the source of a finished switchover, and no further one is prepared.
  bool is_former_owner(const proto::VolumeRecord& record) const;

 private:
  bool is_owner(const proto::VolumeRecord& record) const;
  bool has_copy(const proto::VolumeRecord& record) const;
  absl::Status make_foreign_volume_denial(const proto::VolumeRecord& record,
                                          const char* remedy) const;

  std::string certificate_name_;
  std::string host_;
  const HostTable* hosts_;
};

template <class Request>
absl::Status apply_policy(const HypervisorPolicy& policy, uint16_t method_id, Request& request,
                          const proto::VolumeRecord& record) {
  if constexpr (std::is_same_v<Request, proto::NamedVolumeRequest>) {
    if (method_id == rpc::kDeleteVolume.id) return policy.check_deletion(request, record);
    if (method_id == rpc::kAbortMigration.id) return policy.check_abort(record);
  }
  return policy.restrict_request(request, record);
}

// A record keeps its predecessor for as long as the attachment lasts, so a former owner's abort
// also needs the owner's report that no client is connected, or the permission to fence it.
void authorize_return_to_source(Context context, const HypervisorPolicy& policy,
                                const proto::VolumeRecord& record, StatusCallback done);

// Passes the request that `caller` may run to `done`, possibly inside the call. A switchover that
// the cached record permits costs no request, because a guest's pause includes it.
template <class Request>
void authorize_command(Context context, const PeerIdentity& caller, const rpc::RawMethod& method,
                       Request request, std::type_identity_t<ResultCallback<Request>> done) {
  if constexpr (std::is_same_v<Request, proto::CreateVolumeRequest>) {
    if (request.is_salvage() && caller.role != PeerRole::kAdministrator)
      return done(
          absl::PermissionDeniedError("a salvage to a volume needs the role administrator"));
  }
  if (caller.role != PeerRole::kHypervisor || method.roles == rpc::kReaders) {
    return done(std::move(request));
  }
  const HypervisorPolicy policy(caller.name, context.hosts);
  if constexpr (std::is_same_v<Request, proto::CreateVolumeRequest>) {
    const absl::Status status = policy.check_creation(request);
    status.ok() ? done(std::move(request)) : done(status);
  } else if constexpr (std::is_same_v<Request, proto::CreateSnapshotsRequest>) {
    done(std::move(request));  // The command applies its limits to each volume.
  } else if constexpr (requires { request.name(); }) {
    const VersionedVolume* cached = context.catalog.find_volume(request.name());
    if (method.id == rpc::kMigrateVolume.id && cached != nullptr &&
        apply_policy(policy, method.id, request, cached->record).ok()) {
      return done(std::move(request));
    }
    auto check_volume = [=](const VersionedVolume& volume, ResultCallback<Request> done) {
      auto decide = [=, request = request,
                     done = std::move(done)](const absl::StatusOr<const HostView*>& owner) mutable {
        absl::Status status = owner.status();
        status.Update(apply_policy(policy, method.id, request, volume.record));
        auto finish = [request, done = std::move(done)](const absl::Status& result) mutable {
          result.ok() ? done(std::move(request)) : done(result);
        };
        if (status.ok() && method.id == rpc::kAbortMigration.id &&
            policy.is_former_owner(volume.record)) {
          return authorize_return_to_source(context, policy, volume.record, std::move(finish));
        }
        finish(status);
      };
      // A host also seems down until its first poll, as after a change of leader.
      const HostView& owner = context.hosts.get_host(volume.record.attachment().host());
      if (owner.is_up || !context.monitor.is_registered(owner.name)) return decide(&owner);
      context.monitor.refresh_host(owner.name, std::move(decide));
    };
    read_current_volume(context, request.name(), on_success(std::move(done), check_volume));
  } else {
    done(policy.make_denial(fmt::format("call \"{}\"", method.name)));
  }
}

// `request` is the result of authorize_command().
template <class Request>
CommandLimits make_command_limits(Context context, const PeerIdentity& caller, uint16_t method_id,
                                  const Request& request, CommandDeadline deadline) {
  return {deadline, [=](const proto::VolumeRecord& record) {
            if (caller.role != PeerRole::kHypervisor) return absl::OkStatus();
            Request copy = request;
            return apply_policy(HypervisorPolicy(caller.name, context.hosts), method_id, copy,
                                record);
          }};
}

// Each removes a VM's UUID, unless `caller` may use its volume without it.
void redact_reply(const PeerIdentity& caller, proto::VolumeStatus& volume);
void redact_reply(const PeerIdentity& caller, proto::MaintenancePlan& plan);

}  // namespace remora::placement
