#include "cli/libvirt/libvirt_hook.h"

#include <fmt/core.h>

#include <iostream>
#include <iterator>

#include "cli/config/daemon_config.h"
#include "cli/libvirt/guest_exit.h"
#include "cli/libvirt/libvirt_links.h"
#include "cli/libvirt/libvirt_xml.h"
#include "cli/libvirt/start_watcher.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

struct LocalHost {
  std::string name;
  PlacementClient client;
};

absl::StatusOr<LocalHost> load_local_host(const fs::path& cluster_directory) {
  REMORA_ASSIGN_OR_RETURN(const auto config, load_node_config(cluster_directory / "node.toml"));
  REMORA_ASSIGN_OR_RETURN(auto client, PlacementClient::create(cluster_directory));
  return LocalHost{config.node.host_name, std::move(client)};
}

template <class Request>
absl::StatusOr<proto::AttachmentInfo> request_attachment(
    LocalHost& host, const rpc::Method<Request, proto::AttachmentInfo>& method,
    const std::string& volume) {
  Request request;
  request.set_name(volume);
  request.set_host(host.name);
  return host.client.call_idempotent(method, request);
}

// An offline migration also leaves the mark, but no VM on another host.
absl::StatusOr<bool> is_migrating_here(LocalHost& host, const LibvirtDomain& domain,
                                       const LibvirtLinks& links) {
  if (!links.has_recent_incoming_mark()) return false;
  REMORA_ASSIGN_OR_RETURN(const auto attachments,
                          list_attachments(host.client, *domain.volumes.begin()));
  return attachments.has_owner() && attachments.owner().host() != host.name;
}

// After a failure libvirt runs `release`, which undoes the rest.
absl::Status prepare_domain(const fs::path& cluster_directory, const LibvirtDomain& domain,
                            const LibvirtLinks& links) {
  REMORA_ASSIGN_OR_RETURN(LocalHost host, load_local_host(cluster_directory));
  REMORA_ASSIGN_OR_RETURN(const bool is_migration, is_migrating_here(host, domain, links));
  if (!is_migration) links.remove_incoming_mark();
  for (const std::string& volume : domain.volumes) {
    REMORA_RETURN_IF_ERROR(links.claim_volume(volume));
    const auto attachment = is_migration ? request_attachment(host, rpc::kPrepareMigration, volume)
                                         : request_attachment(host, rpc::kAttachVolume, volume);
    // After any other error, the request may have been applied.
    if (absl::IsFailedPrecondition(attachment.status()) || absl::IsNotFound(attachment.status())) {
      links.remove_claim(volume);
    }
    REMORA_RETURN_IF_ERROR(attachment.status());
    links.link_sockets(volume, *attachment);
  }
  return absl::OkStatus();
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
absl::Status release_domain(const fs::path& cluster_directory, const LibvirtLinks& links) {
  links.remove_incoming_mark();
  const std::vector<std::string> volumes = links.list_claimed_volumes();
  if (volumes.empty()) return absl::OkStatus();
  auto host = load_local_host(cluster_directory);
  absl::Status status =
      host.ok() ? handle_guest_exit(host->client, host->name, volumes) : host.status();
  for (const std::string& volume : volumes) links.remove_claim(volume);
  return status;
}

absl::Status run_operation(const fs::path& cluster_directory,
                           const LibvirtHookArguments& arguments) {
  const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
  REMORA_ASSIGN_OR_RETURN(const auto domain, parse_libvirt_domain(xml, arguments.link_directory));
  const LibvirtLinks links(arguments.link_directory, domain.uuid);
  if (arguments.operation == "release") return release_domain(cluster_directory, links);
  if (domain.volumes.empty()) return absl::OkStatus();
  // libvirt runs no `release` if it fails between `migrate` and `prepare`, so this only marks.
  if (arguments.operation == "migrate") return links.mark_incoming();
  if (arguments.operation == "prepare") return prepare_domain(cluster_directory, domain, links);
  return check_started_domain(domain, links);
}

}  // namespace

CommandResult run_libvirt_hook(const fs::path& cluster_directory,
                               const LibvirtHookArguments& arguments) {
  REMORA_RETURN_IF_ERROR(run_operation(cluster_directory, arguments));
  return Output{.json = Json::object()};
}

}  // namespace remora::cli
