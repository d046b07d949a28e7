#include "placement/commands/authorization.h"

#include <algorithm>

#include "metadata/names.h"
#include "metadata/volume_settings.h"
#include "placement/planning/planner.h"

namespace remora::placement {
namespace {

constexpr Duration kConnectionCountTimeout = 1s;

// Returns an empty string for a certificate that belongs to no host.
std::string get_hypervisor_host(const std::string& certificate_name) {
  if (!certificate_name.ends_with(metadata::kHypervisorSuffix)) return "";
  return certificate_name.substr(0, certificate_name.size() - metadata::kHypervisorSuffix.size());
}

bool is_same_vm(const proto::VirtualMachine& given, const proto::VirtualMachine& recorded) {
  return !given.uuid().empty() && given.uuid() == recorded.uuid();
}

bool may_read_vm_uuid(const PeerIdentity& caller, const std::string& owner) {
  const std::string host = get_hypervisor_host(caller.name);
  // The placement service calls on behalf of HTTP clients, which are not authenticated.
  return (caller.role == PeerRole::kAdministrator && caller.name != metadata::kPlacementName) ||
         (caller.role == PeerRole::kHypervisor && (host.empty() || host == owner));
}

}  // namespace

HypervisorPolicy::HypervisorPolicy(std::string certificate_name, const HostTable& hosts)
    : certificate_name_(std::move(certificate_name)),
      host_(get_hypervisor_host(certificate_name_)),
      hosts_(&hosts) {}

absl::Status HypervisorPolicy::restrict_request(proto::AttachVolumeRequest& request,
                                                const proto::VolumeRecord& record) const {
  if (!acts_for(request.host())) {
    return make_denial(fmt::format("attach a volume to host '{}'", request.host()));
  }
  if (request.volume_id() == 0) request.set_volume_id(record.id());
  const std::string& owner = record.attachment().host();
  if (has_guest(record) && owner != request.host()) {
    if (request.is_forced()) return check_fencing(record);
    return absl::FailedPreconditionError(
        fmt::format("volume {} is attached to host {}", record.name(), owner));
  }
  request.set_is_forced(false);
  // The first domain that starts with a volume claims it.
  const bool is_volume_of_vm =
      record.has_last_vm() ? is_same_vm(request.vm(), record.last_vm()) : request.has_vm();
  if (is_owner(record) || has_copy(record) || is_volume_of_vm) return absl::OkStatus();
  return make_foreign_volume_denial(record, "an administrator can attach it to this host");
}

absl::Status HypervisorPolicy::restrict_request(proto::DetachVolumeRequest& request,
                                                const proto::VolumeRecord& record) const {
  const std::string& owner = record.attachment().host();
  if (request.host().empty()) request.set_host(has_guest(record) ? owner : host_);
  if (!has_guest(record) || request.host() != owner) request.set_is_forced(false);
  if (request.is_forced() && request.host() != host_) return check_fencing(record);
  const proto::VirtualMachine& vm = has_guest(record) ? record.attachment().vm() : record.last_vm();
  if (acts_for(request.host()) || is_same_vm(request.vm(), vm)) return absl::OkStatus();
  return make_foreign_volume_denial(record, "its owner or an administrator can detach it");
}

absl::Status HypervisorPolicy::restrict_request(proto::MigrateVolumeRequest& request,
                                                const proto::VolumeRecord& record) const {
  const bool is_destination =
      acts_for(request.host()) && (acts_for(record.successor().attachment().host()) ||
                                   is_same_vm(request.vm(), record.attachment().vm()));
  const bool is_repeated_by_source = acts_for(record.predecessor().attachment().host()) &&
                                     request.host() == record.attachment().host() &&
                                     !request.has_vm();
  if (is_owner(record) || is_destination || is_repeated_by_source) return absl::OkStatus();
  return make_foreign_volume_denial(record,
                                    "its owner or an administrator can prepare the migration");
}

absl::Status HypervisorPolicy::restrict_request(proto::VolumeUpdate& request,
                                                const proto::VolumeRecord& record) const {
  if (request.starts_flatten()) return make_denial("flatten a volume");
  if (request.has_size_bytes() || metadata::is_versioned_update(request)) {
    return make_denial("change a volume's size, limits, labels or zones");
  }
  if (request.rollback_snapshot_id() != 0) return make_denial("roll back a volume");
  return restrict_request(static_cast<google::protobuf::Message&>(request), record);
}

absl::Status HypervisorPolicy::restrict_request(google::protobuf::Message& /*request*/,
                                                const proto::VolumeRecord& record) const {
  if (is_owner(record)) return absl::OkStatus();
  return make_foreign_volume_denial(record, "its owner or an administrator can");
}

absl::Status HypervisorPolicy::check_creation(const proto::CreateVolumeRequest& request) const {
  if (request.is_importing() && acts_for(request.host())) return absl::OkStatus();
  return make_denial("create a volume, except by an import on its own host");
}

absl::Status HypervisorPolicy::check_deletion(const proto::NamedVolumeRequest& request,
                                              const proto::VolumeRecord& record) const {
  if (record.is_importing() && has_copy(record) && request.volume_id() != 0 &&
      !request.is_forced()) {
    return absl::OkStatus();
  }
  return make_denial("delete a volume, except after its own failed import");
}

absl::Status HypervisorPolicy::check_abort(const proto::VolumeRecord& record) const {
  if (is_owner(record) || acts_for(record.successor().attachment().host())) return absl::OkStatus();
  if (!is_former_owner(record)) {
    return make_foreign_volume_denial(record, "the migration's hosts can abort it");
  }
  // The destination's libvirt hook aborts the failed migration of a domain.
  return record.attachment().has_vm() ? check_fencing(record) : absl::OkStatus();
}

bool HypervisorPolicy::is_former_owner(const proto::VolumeRecord& record) const {
  return !is_owner(record) && !record.has_successor() &&
         acts_for(record.predecessor().attachment().host());
}

absl::Status HypervisorPolicy::make_denial(const std::string& action) const {
  return absl::PermissionDeniedError(fmt::format(
      "certificate \"{}\" has role hypervisor, which may not {}", certificate_name_, action));
}

bool HypervisorPolicy::is_owner(const proto::VolumeRecord& record) const {
  return acts_for(has_guest(record) ? record.attachment().host() : "");
}

bool HypervisorPolicy::has_copy(const proto::VolumeRecord& record) const {
  return std::ranges::any_of(record.members(), [this](const proto::Member& member) {
    return member.role() != proto::ROLE_SPARE && acts_for(member.host());
  });
}

absl::Status HypervisorPolicy::check_fencing(const proto::VolumeRecord& record) const {
  const HostView& owner = hosts_->get_host(record.attachment().host());
  if (owner.is_up || owner.is_awaiting_poll || owner.is_incompatible) {
    return make_denial(fmt::format("take volume '{}' by force from host '{}', which is up",
                                   record.name(), owner.name));
  }
  if (has_copy(record)) return absl::OkStatus();
  return make_foreign_volume_denial(record, "a host with a copy or an administrator can fence it");
}

absl::Status HypervisorPolicy::make_foreign_volume_denial(const proto::VolumeRecord& record,
                                                          const char* remedy) const {
  return make_denial(fmt::format("act on volume '{}', because it was not handed to host '{}'; {}",
                                 record.name(), host_, remedy));
}

void authorize_return_to_source(Context context, const HypervisorPolicy& policy,
                                const proto::VolumeRecord& record, StatusCallback done) {
  proto::CountConnectionsRequest request;
  request.set_volume_id(record.id());
  request.set_attachment_id(record.attachment().id());
  context.monitor.call_host(
      record.attachment().host(), rpc::kCountConnections, request, kConnectionCountTimeout,
      [policy, record, done = std::move(done)](const auto& response) mutable {
        if (!response.ok()) return done(policy.check_fencing(record));
        if (response->connection_count() == 0) return done(absl::OkStatus());
        done(policy.make_denial(fmt::format(
            "take volume '{}' back from host '{}' while a client is connected there; quit that "
            "client, or abort the migration on that host or as an administrator",
            record.name(), record.attachment().host())));
      });
}

void redact_reply(const PeerIdentity& caller, proto::VolumeStatus& volume) {
  if (volume.has_vm() && !may_read_vm_uuid(caller, volume.owner()))
    volume.mutable_vm()->clear_uuid();
}

void redact_reply(const PeerIdentity& caller, proto::MaintenancePlan& plan) {
  // A later batch moves a guest from a host that does not own it yet.
  if (may_read_vm_uuid(caller, /*owner=*/"")) return;
  for (proto::MaintenancePlan::Batch& batch : *plan.mutable_batches()) {
    for (proto::MaintenancePlan::Move& move : *batch.mutable_moves()) move.clear_vm_uuid();
  }
}

}  // namespace remora::placement
