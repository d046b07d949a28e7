#include "libvirt/domain_attachment.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <thread>

#include "client/nbd_writer.h"
#include "config/daemon_config.h"
#include "libvirt/guest_exit.h"
#include "libvirt/parallel_volumes.h"
#include "rpc/call_failure.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

bool is_transient_error(const absl::Status& status) {
  return rpc::is_transient_error(status) || has_reason(status, rpc::kHostUnreachable);
}

template <class Request>
absl::StatusOr<proto::AttachmentInfo> request_attachment(
    PlacementClient& client, const rpc::Method<Request, proto::AttachmentInfo>& method,
    const std::string& volume, const std::string& host, const proto::VirtualMachine& vm) {
  Request request;
  request.set_name(volume);
  request.set_host(host);
  *request.mutable_vm() = vm;
  return client.call_idempotent(method, request);
}

// An attach adopts the attachment that `host` already has, and the domain's release ends it.
absl::Status check_volume_has_no_client(PlacementClient& client, const std::string& volume,
                                        const std::string& host) {
  REMORA_ASSIGN_OR_RETURN(const auto attachments, list_attachments(client, volume));
  const auto& owner = attachments.owner();
  if (owner.host() != host) return absl::OkStatus();
  if (owner.connection_count() > 0) {
    // A restarted daemon may still have the connection of a domain's exited QEMU.
    return {owner.is_for_domain() ? absl::StatusCode::kUnavailable
                                  : absl::StatusCode::kFailedPrecondition,
            describe_other_client(volume, owner)};
  }
  if (may_have_vm(owner) || (!owner.is_for_domain() && owner.domain().is_unserved())) {
    return absl::UnavailableError(fmt::format(
        "volume {} may have another client on host {}, which does not serve it yet", volume, host));
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::AttachmentInfo> attach_or_prepare(PlacementClient& client,
                                                        const std::string& volume,
                                                        const std::string& host,
                                                        const proto::VirtualMachine& vm) {
  if (vm.is_incoming()) return request_attachment(client, rpc::kPrepareMigration, volume, host, vm);
  REMORA_RETURN_IF_ERROR(check_volume_has_no_client(client, volume, host));
  return request_attachment(client, rpc::kAttachVolume, volume, host, vm);
}

}  // namespace

absl::StatusOr<std::string> load_host_name(const fs::path& cluster_directory) {
  REMORA_ASSIGN_OR_RETURN(const auto config, load_node_config(cluster_directory / "node.toml"));
  return config.node.host_name;
}

// libvirt's virPidFileBuildPath() escapes the name as XML. The status file and the log do not.
std::string get_pid_path(const std::string& pid_directory, const std::string& domain_name) {
  const std::string escaped_name = absl::StrReplaceAll(
      domain_name,
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&apos;"}});
  return fmt::format("{}/{}.pid", pid_directory, escaped_name);
}

absl::Status retry_transient_errors(Deadline deadline,
                                    const std::function<absl::Status()>& attempt) {
  while (true) {
    absl::Status status = attempt();
    if (!is_transient_error(status) || Deadline::clock::now() >= deadline) return status;
    std::this_thread::sleep_for(100ms);
  }
}

proto::VirtualMachine make_vm(const LibvirtDomain& domain) {
  proto::VirtualMachine vm;
  vm.set_uuid(domain.uuid);
  vm.set_name(domain.name);
  vm.set_is_incoming(false);
  return vm;
}

absl::Status link_volumes(const fs::path& cluster_directory, const std::string& host,
                          const LibvirtDomain& domain, const proto::VirtualMachine& vm,
                          const LibvirtLinks& links,
                          const std::set<std::string>& unreleased_volumes, Deadline deadline) {
  const auto link_volume = [&](PlacementClient& client, const std::string& volume) -> absl::Status {
    absl::StatusOr<proto::AttachmentInfo> attachment;
    const absl::Status status = retry_transient_errors(deadline, [&] {
      attachment = attach_or_prepare(client, volume, host, vm);
      return attachment.status();
    });
    // After any other error, the request may have been applied.
    if ((absl::IsFailedPrecondition(status) || absl::IsNotFound(status)) &&
        !is_transient_error(status) && !unreleased_volumes.contains(volume)) {
      links.remove_claim(volume);
    }
    return attachment.ok() ? links.link_sockets(volume, *attachment) : status;
  };
  return run_for_each_volume(cluster_directory, domain.volumes, link_volume);
}

absl::Status cancel_earlier_preparation(PlacementClient& client, const std::string& volume) {
  REMORA_ASSIGN_OR_RETURN(const auto attachments, list_attachments(client, volume));
  if (!attachments.has_destination() || attachments.destination().is_for_domain())
    return absl::OkStatus();
  return cancel_migration(client, volume, attachments.destination().attachment_id());
}

absl::StatusOr<proto::VolumeAttachments> read_owned_volume(PlacementClient& client,
                                                           const LibvirtDomain& domain,
                                                           const LibvirtLinks& links,
                                                           const std::string& volume) {
  REMORA_ASSIGN_OR_RETURN(auto attachments, list_attachments(client, volume));
  const uint64_t attachment_id = links.get_attachment_id(volume);
  if (attachment_id == 0 || !is_attachment(attachments.owner(), attachment_id)) {
    return absl::FailedPreconditionError(
        fmt::format("domain {} does not have the current attachment of volume {}: it was fenced, "
                    "or is migrating",
                    domain.name, volume));
  }
  return attachments;
}

absl::Status record_domain(const fs::path& cluster_directory, const LibvirtDomain& domain,
                           const LibvirtLinks& links, Duration start_timeout) {
  REMORA_ASSIGN_OR_RETURN(const std::string host, load_host_name(cluster_directory));
  const auto record_volume = [&](PlacementClient& client,
                                 const std::string& volume) -> absl::Status {
    REMORA_RETURN_IF_ERROR(read_owned_volume(client, domain, links, volume).status());
    REMORA_ASSIGN_OR_RETURN(
        const auto attachment,
        request_attachment(client, rpc::kAttachVolume, volume, host, make_vm(domain)));
    absl::Status status = links.reserve_linked_sockets(volume, attachment);
    // The volume was detached between the two requests, so the second has attached it again.
    if (absl::IsAborted(status)) {
      status.Update(end_attachment(client, volume, host,
                                   parse_attachment_id(get_nbd_socket(attachment.nbd_uri()))));
    }
    return status;
  };
  const Deadline deadline = Deadline::clock::now() + start_timeout;
  return run_for_each_volume(
      cluster_directory, domain.volumes, [&](PlacementClient& client, const std::string& volume) {
        return retry_transient_errors(deadline, [&] { return record_volume(client, volume); });
      });
}

}  // namespace remora::libvirt
