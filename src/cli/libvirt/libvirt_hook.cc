#include "cli/libvirt/libvirt_hook.h"

#include <absl/strings/match.h>
#include <fmt/core.h>

#include <iostream>
#include <iterator>
#include <thread>

#include "cli/libvirt/guest_exit.h"
#include "cli/libvirt/hook_user.h"
#include "cli/libvirt/libvirt_links.h"
#include "cli/libvirt/libvirt_xml.h"
#include "cli/libvirt/parallel_volumes.h"
#include "cli/libvirt/start_watcher.h"
#include "config/daemon_config.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

absl::StatusOr<std::string> load_host_name(const fs::path& cluster_directory) {
  REMORA_ASSIGN_OR_RETURN(const auto config, load_node_config(cluster_directory / "node.toml"));
  return config.node.host_name;
}

// The placement service reports an unreachable host as kFailedPrecondition, with the channel's
// error.
bool is_transient_error(const absl::Status& status, const std::string& host) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) ||
         absl::StrContains(status.message(), fmt::format(" call to {} failed: ", host));
}

// At a boot, libvirt can start a domain before the daemon or the rest of the cluster is up.
template <class Request>
absl::StatusOr<proto::AttachmentInfo> request_attachment(
    PlacementClient& client, const rpc::Method<Request, proto::AttachmentInfo>& method,
    const Request& request, Duration retry_period) {
  const auto deadline = std::chrono::steady_clock::now() + retry_period;
  while (true) {
    auto attachment = client.call_idempotent(method, request);
    const bool is_transient = is_transient_error(attachment.status(), request.host());
    if (!is_transient || std::chrono::steady_clock::now() >= deadline) return attachment;
    std::this_thread::sleep_for(100ms);
  }
}

// After a failure libvirt runs `release`, which undoes the rest.
template <class Request>
absl::Status link_volumes(const fs::path& cluster_directory, const std::string& host,
                          const LibvirtDomain& domain, const LibvirtLinks& links,
                          const rpc::Method<Request, proto::AttachmentInfo>& method,
                          Duration retry_period) {
  // remora-activate repeats `prepare` for running domains, which must keep their links.
  const std::set<std::string> earlier_claims = links.list_claimed_volumes();
  const auto link_volume = [&](PlacementClient& client, const std::string& volume) -> absl::Status {
    REMORA_RETURN_IF_ERROR(links.claim_volume(volume));
    Request request;
    request.set_name(volume);
    request.set_host(host);
    request.mutable_vm()->set_uuid(domain.uuid);
    request.mutable_vm()->set_name(domain.name);
    const auto attachment = request_attachment(client, method, request, retry_period);
    // After any other error, the request may have been applied.
    if (absl::IsFailedPrecondition(attachment.status()) || absl::IsNotFound(attachment.status())) {
      if (!earlier_claims.contains(volume)) links.remove_claim(volume);
    }
    return attachment.ok() ? links.link_sockets(volume, *attachment) : attachment.status();
  };
  return run_for_each_volume(cluster_directory, domain.volumes, link_volume);
}

// An offline migration also leaves the mark, but no VM on another host.
absl::StatusOr<bool> is_migrating_here(const fs::path& cluster_directory, const std::string& host,
                                       const LibvirtDomain& domain, const LibvirtLinks& links) {
  if (!links.has_recent_incoming_mark()) return false;
  REMORA_ASSIGN_OR_RETURN(auto client, PlacementClient::create(cluster_directory));
  REMORA_ASSIGN_OR_RETURN(const auto attachments,
                          list_attachments(client, *domain.volumes.begin()));
  return attachments.has_owner() && attachments.owner().host() != host;
}

absl::Status prepare_domain(const fs::path& cluster_directory, const LibvirtDomain& domain,
                            const LibvirtLinks& links, Duration start_timeout) {
  REMORA_ASSIGN_OR_RETURN(const std::string host, load_host_name(cluster_directory));
  REMORA_ASSIGN_OR_RETURN(const bool is_migration,
                          is_migrating_here(cluster_directory, host, domain, links));
  if (is_migration)
    return link_volumes(cluster_directory, host, domain, links, rpc::kPrepareMigration, 0s);
  links.remove_incoming_mark();
  return link_volumes(cluster_directory, host, domain, links, rpc::kAttachVolume, start_timeout);
}

// Catches a start right after `virsh migrate --offline` of a running domain, which `prepare` cannot
// tell from a live migration. The new guest's first write would take the running one's disks.
absl::Status check_started_domain(const LibvirtDomain& domain, const LibvirtLinks& links) {
  const std::vector<Process> processes = find_incoming_qemu_processes(domain.uuid);
  if (!links.remove_incoming_mark() || !processes.empty()) {
    return watch_guest_start(processes, domain.vhost_user_sockets);
  }
  return absl::FailedPreconditionError(
      fmt::format("volume {} is attached to another host", *domain.volumes.begin()));
}

// Uses the claims and not the XML, which lacks a disk that was unplugged.
absl::Status release_domain(const fs::path& cluster_directory, const LibvirtDomain& domain,
                            const LibvirtLinks& links) {
  links.remove_incoming_mark();
  const std::set<std::string> volumes = links.list_claimed_volumes();
  if (volumes.empty()) return absl::OkStatus();
  const auto host = load_host_name(cluster_directory);
  absl::Status status =
      host.ok() ? handle_guest_exit(cluster_directory, *host, domain.uuid, volumes) : host.status();
  for (const std::string& volume : volumes) links.remove_claim(volume);
  return status;
}

absl::Status run_operation(const fs::path& cluster_directory,
                           const LibvirtHookArguments& arguments) {
  const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
  REMORA_ASSIGN_OR_RETURN(const auto domain, parse_libvirt_domain(xml, arguments.link_directory));
  const LibvirtLinks links(arguments.link_directory, domain.uuid,
                           fmt::format("{}/{}.pid", arguments.pid_directory, domain.name));
  if (arguments.operation == "release") return release_domain(cluster_directory, domain, links);
  if (domain.volumes.empty()) return absl::OkStatus();
  // libvirt runs no `release` if it fails between `migrate` and `prepare`, so this only marks.
  if (arguments.operation == "migrate") return links.mark_incoming();
  if (arguments.operation == "prepare") {
    return prepare_domain(cluster_directory, domain, links, arguments.start_timeout);
  }
  return check_started_domain(domain, links);
}

}  // namespace

CommandResult run_libvirt_hook(const fs::path& cluster_directory,
                               const LibvirtHookArguments& arguments) {
  REMORA_RETURN_IF_ERROR(change_to_daemon_user(cluster_directory, arguments.link_directory));
  REMORA_RETURN_IF_ERROR(run_operation(cluster_directory, arguments));
  return Output{.json = Json::object()};
}

}  // namespace remora::cli
