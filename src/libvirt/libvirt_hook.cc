#include "libvirt/libvirt_hook.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <iterator>
#include <thread>

#include "libvirt/background_process.h"
#include "libvirt/domain_attachment.h"
#include "libvirt/domain_follower.h"
#include "libvirt/domain_metadata.h"
#include "libvirt/domain_monitor.h"
#include "libvirt/domain_release.h"
#include "libvirt/guest_exit.h"
#include "libvirt/hook_user.h"
#include "libvirt/incoming_migration.h"
#include "libvirt/libvirt_links.h"
#include "libvirt/libvirt_xml.h"
#include "libvirt/local_save_proofs.h"
#include "libvirt/mirror_watcher.h"
#include "libvirt/parallel_volumes.h"
#include "libvirt/snapshot_watcher.h"
#include "libvirt/start_watcher.h"
#include "metadata/writer_ids.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

using enum LibvirtLinks::IncomingMark;

// How long an incoming migration waits for the takeover with which a repair or drain begins.
constexpr Duration kTakeoverTimeout = 10s;
// Lets the follower's `virsh metadata` reach libvirtd before `virsh start` returns.
constexpr Duration kFollowerStartDelay = 150ms;
// How long the hook waits for a data device to store the proof of a save, after the release.
constexpr int kLocalProofTimeoutMs = 5000;

absl::Status check_saved_domain(const fs::path& cluster_directory, const LibvirtDomain& domain,
                                const LibvirtLinks& links, Duration start_timeout) {
  if (domain.skips_restore_check) return absl::OkStatus();
  LibvirtLinks::AcceptedWriters writers;  // Each volume's thread changes only its own value.
  for (const std::string& volume : domain.volumes) writers[volume] = {};
  const auto check_volume = [&](PlacementClient& client,
                                const std::string& volume) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(const auto attachments, list_attachments(client, volume));
    const auto saved_writer_ids =
        list_saved_writer_ids(cluster_directory, domain, volume, attachments);
    writers.at(volume) = saved_writer_ids;
    writers.at(volume).insert(attachments.last_writer_id());
    return check_saved_state_is_current(domain, volume, attachments, saved_writer_ids);
  };
  REMORA_RETURN_IF_ERROR(retry_transient_errors(Deadline::clock::now() + start_timeout, [&] {
    return run_for_each_volume(cluster_directory, domain.volumes, check_volume);
  }));
  return links.mark_restore(writers);
}

// Call it once `volume` is attached. Until then, another host can write to it despite `restore`.
absl::Status check_last_writer(PlacementClient& client, const std::string& volume,
                               const LibvirtLinks::AcceptedWriters& writers) {
  if (!writers.contains(volume)) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const auto attachments, list_attachments(client, volume));
  const uint64_t writer_id = attachments.last_writer_id();
  if (writers.at(volume).contains(writer_id)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the saved state is older than volume {}: attachment_id={:#x} has written to it "
                  "since the restore began; discard the state, as with `virsh start --force-boot`",
                  volume, writer_id));
}

absl::Status prepare_domain(const fs::path& cluster_directory, const LibvirtDomain& domain,
                            const LibvirtLinks& links, Duration start_timeout) {
  REMORA_ASSIGN_OR_RETURN(const std::string host, load_host_name(cluster_directory));
  const LibvirtLinks::AcceptedWriters accepted_writers = links.remove_restore_mark();
  const bool has_incoming_mark = has_current_incoming_mark(domain, links);
  const Deadline start_time = Deadline::clock::now();
  std::set<std::string> unreleased_volumes;
  for (const std::string& volume : domain.volumes) {
    REMORA_ASSIGN_OR_RETURN(const bool had_pending_release, links.claim_volume(volume));
    if (had_pending_release) unreleased_volumes.insert(volume);
  }
  GuestExit earlier_exit(cluster_directory, host, domain.uuid);
  REMORA_RETURN_IF_ERROR(
      retry_transient_errors(start_time + (has_incoming_mark ? 0s : start_timeout),
                             [&] { return earlier_exit.resolve_migrations(domain.volumes); }));
  LibvirtLinks::IncomingMark mark = kAbsent;
  std::atomic<uint64_t> source_job_id = 0;
  const auto classify_domain = [&]() -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(mark, classify_incoming_domain(cluster_directory, host, domain, links,
                                                           has_incoming_mark, source_job_id));
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(
      retry_transient_errors(Deadline::clock::now() + kTakeoverTimeout, classify_domain));
  links.remove_incoming_mark();
  if (mark != kAbsent) REMORA_RETURN_IF_ERROR(links.mark_incoming(mark));
  // A migration must not reuse the attachment of a failed one, which may have switched over.
  for (const std::string& volume : mark == kWithSource ? unreleased_volumes : domain.volumes) {
    REMORA_RETURN_IF_ERROR(earlier_exit.check_host_is_not_destination(volume));
  }
  if (mark == kWithSource) {
    proto::VirtualMachine vm = make_vm(domain);
    vm.set_is_incoming(true);
    vm.set_source_job_id(source_job_id);
    REMORA_RETURN_IF_ERROR(
        link_volumes(cluster_directory, host, domain, vm, links, unreleased_volumes, start_time));
    return links.write_incoming_lists(domain.volumes);
  }
  const Deadline deadline = start_time + start_timeout;
  REMORA_RETURN_IF_ERROR(link_volumes(cluster_directory, host, domain, make_vm(domain), links,
                                      unreleased_volumes, deadline));
  const auto finish_attach = [&](PlacementClient& client, const std::string& volume) {
    REMORA_RETURN_IF_ERROR(check_last_writer(client, volume, accepted_writers));
    return cancel_earlier_preparation(client, volume);
  };
  return retry_transient_errors(deadline, [&] {
    return run_for_each_volume(cluster_directory, domain.volumes, finish_attach);
  });
}

struct DomainProcess {
  Process process;
  bool is_incoming;
};

// Fails if QEMU is not visible. A QEMU that runs as root works without a readable pid file.
absl::StatusOr<DomainProcess> find_domain_process(const LibvirtDomain& domain,
                                                  const std::string& pid_path,
                                                  const VirshProxy& virsh) {
  auto process = Process::find(pid_path).value_or(std::nullopt);
  REMORA_ASSIGN_OR_RETURN(
      const auto command_line,
      virsh.read_qemu_command_line(domain.uuid, process ? process->get_pid() : 0));
  if (!process) {
    REMORA_ASSIGN_OR_RETURN(process, Process::open(command_line.pid));
  }
  return DomainProcess{*std::move(process), command_line.is_incoming};
}

// Only QEMU's arguments prove whether `prepare` was right to take this for a migration or a start.
absl::Status check_started_domain(const LibvirtDomain& domain, const LibvirtLinks& links,
                                  const DomainProcess& qemu, const VirshProxy& virsh) {
  const LibvirtLinks::IncomingMark mark = links.remove_incoming_mark();
  if (mark == kWithoutSource && qemu.is_incoming) {
    return absl::FailedPreconditionError(fmt::format(
        "the volumes of domain {} are not attached to the migration's source. If it uses "
        "them there, that instance was fenced; destroy it. A storage migration needs "
        "volumes that were never attached",
        domain.name));
  }
  if (mark == kWithSource) {
    if (!qemu.is_incoming) {
      return absl::FailedPreconditionError(
          fmt::format("volume {} is attached to another host", *domain.volumes.begin()));
    }
    REMORA_RETURN_IF_ERROR(watch_storage_migration(domain, qemu.process, virsh));
  }
  if (!qemu.is_incoming) return absl::OkStatus();
  return watch_guest_start(qemu.process, domain.vhost_user_sockets);
}

// Uses the claims and not the XML, which lacks a disk that was unplugged.
absl::Status release_domain(const fs::path& cluster_directory, const LibvirtDomain& domain,
                            const LibvirtLinks& links) {
  links.remove_incoming_mark();
  links.remove_restore_mark();
  links.wait_for_hot_plug();
  const bool is_saved = links.take_save_proof(domain.memory_snapshot_id);
  // If the final XML has an id, an image without one is not the instance's last state.
  const bool may_have_old_image = links.remove_upgrade_mark() && domain.memory_snapshot_id != 0;
  const std::set<std::string> volumes = links.list_claimed_volumes();
  if (volumes.empty()) return absl::OkStatus();
  const auto host = load_host_name(cluster_directory);
  if (!host.ok()) {
    for (const std::string& volume : volumes) links.remove_claim(volume);
    return host.status();
  }
  GuestExit guest_exit(cluster_directory, *host, domain.uuid);
  if (!is_saved) {
    if (may_have_old_image) guest_exit.set_saved_snapshot_id(metadata::kUnprovenSaveId);
    return release_claimed_volumes(std::move(guest_exit), links, volumes);
  }
  guest_exit.set_saved_snapshot_id(domain.memory_snapshot_id);
  AttachmentIds writer_ids;
  for (const std::string& volume : volumes) {
    writer_ids[volume] =
        metadata::get_writer_id(links.get_attachment_id(volume), domain.memory_snapshot_id);
  }
  // A failed or hung device must not prevent the release, which records the proof too.
  const auto proof_writer = start_awaitable_process([&] {
    for (const auto& [volume, writer_id] : writer_ids)
      write_local_save_proof(cluster_directory, volume, writer_id).IgnoreError();
  });
  absl::Status status = release_claimed_volumes(std::move(guest_exit), links, volumes);
  if (proof_writer.ok()) {
    pollfd exit_event{.fd = proof_writer->get(), .events = POLLIN, .revents = 0};
    poll(&exit_event, 1, kLocalProofTimeoutMs);
  }
  return status;
}

// One for each background process, so that none waits for a virsh command of another. A proxy's
// process inherits the sockets of the earlier ones, so the monitor's, which lasts longest, is
// first.
struct Proxies {
  std::optional<VirshProxy> monitor;
  std::optional<VirshProxy> snapshots;
  std::optional<VirshProxy> follower;
  std::optional<VirshProxy> watcher;
};

absl::StatusOr<Proxies> start_proxies(const std::string& pid_directory) {
  closefrom(STDERR_FILENO + 1);  // The monitor must not hold a lock or pipe of the hook's caller.
  Proxies proxies;
  for (auto* proxy : {&proxies.monitor, &proxies.snapshots, &proxies.follower, &proxies.watcher}) {
    REMORA_ASSIGN_OR_RETURN(*proxy, VirshProxy::start(pid_directory));
  }
  return proxies;
}

// For `started` and `record`.
absl::Status start_background_processes(const fs::path& cluster_directory,
                                        const LibvirtHookArguments& arguments,
                                        const LibvirtDomain& domain, const LibvirtLinks& links,
                                        const DomainProcess& qemu, Proxies& proxies) {
  REMORA_ASSIGN_OR_RETURN(const std::string host, load_host_name(cluster_directory));
  REMORA_RETURN_IF_ERROR(
      arguments.operation == "started"
          ? check_started_domain(domain, links, qemu, *proxies.watcher)
          : restart_storage_watcher(domain, links, qemu.process, *proxies.watcher));
  proxies.watcher.reset();
  const std::string status_path = get_status_path(arguments.pid_directory, domain.name);
  if (arguments.operation == "record" && links.get_memory_snapshot_id() == 0)
    REMORA_RETURN_IF_ERROR(links.mark_upgrade());
  const StartedDomain watched{cluster_directory, host, domain, links, qemu.process,
                              *proxies.snapshots};
  REMORA_ASSIGN_OR_RETURN(const bool needs_watcher,
                          assign_memory_snapshot_id(watched, status_path));
  REMORA_RETURN_IF_ERROR(start_background_process([&] {
    follow_domain_start({cluster_directory, host, domain, links, qemu.process, *proxies.follower})
        .IgnoreError();
  }));
  proxies.follower.reset();
  // A domain that is saved before the follower has set its metadata needs the restore override.
  if (!qemu.is_incoming) std::this_thread::sleep_for(kFollowerStartDelay);
  if (needs_watcher) REMORA_RETURN_IF_ERROR(start_snapshot_watcher(watched));
  proxies.snapshots.reset();
  return start_domain_monitor(domain, links, status_path, qemu.process, *proxies.monitor);
}

// For every operation but `started`.
absl::Status dispatch_operation(const fs::path& cluster_directory,
                                const LibvirtHookArguments& arguments, const LibvirtDomain& domain,
                                const LibvirtLinks& links) {
  if (arguments.operation == "release") return release_domain(cluster_directory, domain, links);
  if (domain.volumes.empty()) return absl::OkStatus();
  // A hot-plug can give a running domain such a disk, so only a new instance is refused.
  if (!domain.shared_volume.empty() && arguments.operation != "record")
    return absl::InvalidArgumentError("two disks use volume " + domain.shared_volume);
  // libvirt runs no `release` if it fails before `prepare`, so these two attach nothing.
  if (arguments.operation == "migrate") return links.mark_incoming(kWithSource);
  if (arguments.operation == "restore") {
    links.remove_incoming_mark();  // Of an earlier migration. A restored QEMU has `-incoming` too.
    links.remove_restore_mark();
    return check_saved_domain(cluster_directory, domain, links, arguments.start_timeout);
  }
  if (arguments.operation == "prepare")
    return prepare_domain(cluster_directory, domain, links, arguments.start_timeout);
  return record_domain(cluster_directory, domain, links, arguments.start_timeout);
}

}  // namespace

absl::StatusOr<std::string> run_libvirt_hook(const fs::path& cluster_directory,
                                             const LibvirtHookArguments& arguments) {
  Proxies proxies;
  if (arguments.operation == "started" || arguments.operation == "record") {
    REMORA_ASSIGN_OR_RETURN(proxies, start_proxies(arguments.pid_directory));
  }
  REMORA_RETURN_IF_ERROR(change_to_daemon_user(cluster_directory, arguments.link_directory));
  if (arguments.operation == "resume-releases") {
    const std::set<std::string> volumes(std::istream_iterator<std::string>(std::cin), {});
    REMORA_RETURN_IF_ERROR(
        resume_pending_releases(cluster_directory, arguments.link_directory, volumes));
    return "";
  }
  const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
  REMORA_ASSIGN_OR_RETURN(const auto domain, parse_libvirt_domain(xml, arguments.link_directory));
  const std::string pid_path = get_pid_path(arguments.pid_directory, domain.name);
  const LibvirtLinks links(arguments.link_directory, domain.uuid, pid_path);
  if (arguments.operation == "record") {
    for (const std::string& volume : domain.volumes)
      REMORA_RETURN_IF_ERROR(links.check_pid_path(volume));
  }
  if (proxies.monitor && !domain.volumes.empty()) {
    const auto qemu = find_domain_process(domain, pid_path, *proxies.monitor);
    if (qemu.ok()) {
      REMORA_RETURN_IF_ERROR(
          start_background_processes(cluster_directory, arguments, domain, links, *qemu, proxies));
    }
    if (arguments.operation == "started") {
      REMORA_RETURN_IF_ERROR(qemu.status());
      return "";
    }
  }
  // Without that directory, there is no claim to release.
  std::error_code ignored;
  if (domain.volumes.empty() && !fs::exists(arguments.link_directory, ignored)) return "";
  REMORA_RETURN_IF_ERROR(dispatch_operation(cluster_directory, arguments, domain, links));
  // The new instance may be saved or migrated before its background process has set the metadata.
  if (arguments.operation == "restore") return remove_metadata(xml);
  if (arguments.operation != "migrate") return "";
  return replace_attachment_ids(xml, read_sender_attachment_ids(cluster_directory, domain),
                                links.get_migration_id());
}

}  // namespace remora::libvirt
