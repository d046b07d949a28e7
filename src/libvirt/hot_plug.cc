#include "libvirt/hot_plug.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include "libvirt/domain_attachment.h"
#include "libvirt/domain_follower.h"
#include "libvirt/domain_monitor.h"
#include "libvirt/domain_release.h"
#include "libvirt/hook_user.h"
#include "libvirt/parallel_volumes.h"
#include "libvirt/snapshot_watcher.h"
#include "os/subprocess.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

// Covers the end of an incoming migration, and the takeover with which a repair or drain begins.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kDumpTimeout = 60s;

Deadline get_retry_deadline() { return Deadline::clock::now() + kRetryTimeout; }

// While the source of a migration may regain a volume, the set of volumes must stay the same.
absl::Status check_domain_is_not_migrating(const StartedDomain& started) {
  REMORA_ASSIGN_OR_RETURN(const auto status, started.virsh.get_domain_status(started.domain.name));
  // A domain that was restored in the paused state looks like an incoming one, but has no job.
  if ((status.incoming_phase != IncomingPhase::kNone && status.job != DomainJob::kNone) ||
      status.outgoing.phase == OutgoingPhase::kMigrating ||
      status.outgoing.phase == OutgoingPhase::kSwitchingOver) {
    return absl::UnavailableError(fmt::format("domain {} is migrating", started.domain.name));
  }
  return exclude_migration_source(started);
}

// A fenced instance must not take a volume that belongs to its replacement.
absl::Status check_domain_is_not_fenced(const StartedDomain& started) {
  return run_for_each_volume(
      started.cluster_directory, started.domain.volumes,
      [&](PlacementClient& client, const std::string& volume) {
        return read_owned_volume(client, started.domain, started.links, volume).status();
      });
}

absl::Status release_volume(const StartedDomain& started, const std::string& volume) {
  if (!started.links.list_claimed_volumes().contains(volume)) return absl::OkStatus();
  return release_claimed_volumes({started.cluster_directory, started.host, started.domain.uuid},
                                 started.links, {volume});
}

// `added` is the domain with only the new volume, which it has claimed.
absl::Status attach_volume(const StartedDomain& started, const LibvirtDomain& added,
                           bool had_pending_release) {
  const fs::path& directory = started.cluster_directory;
  const Deadline deadline = get_retry_deadline();
  GuestExit earlier_exit(directory, started.host, added.uuid);
  REMORA_RETURN_IF_ERROR(retry_transient_errors(
      deadline, [&] { return earlier_exit.resolve_migrations(added.volumes); }));
  REMORA_RETURN_IF_ERROR(earlier_exit.check_host_is_not_destination(*added.volumes.begin()));
  REMORA_RETURN_IF_ERROR(link_volumes(directory, started.host, added, make_vm(added), started.links,
                                      had_pending_release ? added.volumes : std::set<std::string>(),
                                      deadline));
  return retry_transient_errors(deadline, [&] {
    return run_for_each_volume(directory, added.volumes, cancel_earlier_preparation);
  });
}

absl::Status add_volume(const StartedDomain& started, const HotPlugArguments& arguments) {
  const std::string& volume = arguments.volume;
  REMORA_RETURN_IF_ERROR(retry_transient_errors(get_retry_deadline(), [&] {
    REMORA_RETURN_IF_ERROR(check_domain_is_not_migrating(started));
    return check_domain_is_not_fenced(started);
  }));
  LibvirtDomain added = started.domain;
  added.volumes = {volume};
  // QEMU may be opening existing links, so they never change to another attachment.
  if (started.links.get_attachment_id(volume) != 0)
    return record_domain(started.cluster_directory, added, started.links, kRetryTimeout);
  REMORA_ASSIGN_OR_RETURN(const bool had_pending_release, started.links.claim_volume(volume));
  absl::Status status = attach_volume(started, added, had_pending_release);
  if (!status.ok()) release_volume(started, volume).IgnoreError();
  return status;
}

absl::Status check_volume_is_unused(const StartedDomain& started, const std::string& volume) {
  REMORA_ASSIGN_OR_RETURN(auto client, PlacementClient::create(started.cluster_directory));
  const auto attachments = list_attachments(client, volume);
  if (!attachments.ok())
    return absl::IsNotFound(attachments.status()) ? absl::OkStatus() : attachments.status();
  const uint64_t attachment_id = started.links.get_attachment_id(volume);
  const auto& owner = attachments->owner();
  const bool is_owner = is_attachment(owner, attachment_id);
  if (is_attachment(attachments->destination(), attachment_id) ||
      (is_owner && attachments->source().domain().is_running())) {
    return absl::UnavailableError(fmt::format("the migration of volume {} has not ended", volume));
  }
  if (!is_owner || (owner.has_connection_count() && owner.connection_count() == 0))
    return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "a client is connected to volume {}, or host {} does not answer", volume, started.host));
}

absl::Status remove_volume(const StartedDomain& started, const HotPlugArguments& arguments) {
  const std::string& volume = arguments.volume;
  if (started.domain.volumes.contains(volume)) {
    return absl::FailedPreconditionError(
        fmt::format("domain {} has a disk on volume {}; run `virsh detach-device` first, and wait "
                    "until the guest has released the disk",
                    started.domain.name, volume));
  }
  if (!started.links.list_claimed_volumes().contains(volume)) return absl::OkStatus();
  REMORA_RETURN_IF_ERROR(retry_transient_errors(get_retry_deadline(), [&] {
    REMORA_RETURN_IF_ERROR(check_domain_is_not_migrating(started));
    return check_volume_is_unused(started, volume);
  }));
  return release_unplugged_volume({started.cluster_directory, started.host, started.domain.uuid},
                                  started.links, volume);
}

absl::Status start_missing_monitor(const StartedDomain& started,
                                   const HotPlugArguments& arguments) {
  LibvirtDomain domain = started.domain;
  domain.volumes = started.links.list_claimed_volumes();
  return start_domain_monitor(domain, started.links,
                              get_status_path(arguments.pid_directory, domain.name), started.qemu,
                              started.virsh);
}

using VolumeChange = absl::Status (*)(const StartedDomain&, const HotPlugArguments&);

absl::Status run_with_lock(const StartedDomain& started, const HotPlugArguments& arguments,
                           VolumeChange change_volume) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, started.links.lock_hot_plug());
  // Background processes inherit the descriptor.
  const absl::Cleanup unlock = [&] { flock(lock.get(), LOCK_UN); };
  if (started.qemu.wait_for_exit(0s))
    return absl::AbortedError(fmt::format("domain {} has stopped", started.domain.name));
  return change_volume(started, arguments);
}

// Returns false, and changes nothing, if the domain does not run.
absl::StatusOr<bool> change_running_domain(const fs::path& cluster_directory,
                                           const HotPlugArguments& arguments,
                                           VolumeChange change_volume) {
  closefrom(STDERR_FILENO + 1);  // The monitor must not hold a lock or pipe of the caller.
  REMORA_ASSIGN_OR_RETURN(const VirshProxy virsh, VirshProxy::start(arguments.pid_directory));
  std::optional<VirshProxy> watcher_virsh;
  REMORA_ASSIGN_OR_RETURN(watcher_virsh, VirshProxy::start(arguments.pid_directory));
  // If this process still runs under the lock, the XML, which is read later, is of its instance.
  const std::string pid_path = get_pid_path(arguments.pid_directory, arguments.domain_name);
  REMORA_ASSIGN_OR_RETURN(const std::optional<Process> qemu, Process::find(pid_path));
  REMORA_ASSIGN_OR_RETURN(const std::string xml,
                          run_subprocess({"virsh", "--connect=qemu:///system", "dumpxml",
                                          "--domain=" + arguments.domain_name},
                                         kDumpTimeout));
  REMORA_RETURN_IF_ERROR(change_to_daemon_user(cluster_directory, arguments.link_directory));
  REMORA_ASSIGN_OR_RETURN(const auto domain, parse_libvirt_domain(xml, arguments.link_directory));
  if (domain.name != arguments.domain_name) {
    return absl::InvalidArgumentError(
        fmt::format("expected the domain's name {}, found {}", domain.name, arguments.domain_name));
  }
  if (!qemu) return false;
  REMORA_ASSIGN_OR_RETURN(const std::string host, load_host_name(cluster_directory));
  const LibvirtLinks links(arguments.link_directory, domain.uuid, pid_path);
  const StartedDomain started{cluster_directory, host, domain, links, *qemu, virsh};
  REMORA_RETURN_IF_ERROR(run_with_lock(started, arguments, change_volume));
  const std::string status_path = get_status_path(arguments.pid_directory, domain.name);
  if (links.get_memory_snapshot_id() == 0) REMORA_RETURN_IF_ERROR(links.mark_upgrade());
  const StartedDomain watched{cluster_directory, host, domain, links, *qemu, *watcher_virsh};
  REMORA_ASSIGN_OR_RETURN(const bool needs_watcher,
                          assign_memory_snapshot_id(watched, status_path));
  if (needs_watcher) REMORA_RETURN_IF_ERROR(start_snapshot_watcher(watched));
  watcher_virsh.reset();  // The monitor must not keep that proxy and its queue.
  // Outside the lock, because `virsh` blocks while libvirt runs `release`.
  REMORA_RETURN_IF_ERROR(retry_transient_errors(get_retry_deadline(), [&] {
    REMORA_RETURN_IF_ERROR(load_previous_writer_ids(started));
    return write_metadata(started);
  }));
  REMORA_RETURN_IF_ERROR(run_with_lock(started, arguments, start_missing_monitor));
  return true;
}

}  // namespace

absl::StatusOr<VolumeSockets> add_domain_volume(const fs::path& cluster_directory,
                                                const HotPlugArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const bool is_running,
                          change_running_domain(cluster_directory, arguments, add_volume));
  if (!is_running) {
    return absl::FailedPreconditionError(
        fmt::format("domain {} is not running; the hook attaches its volumes when it starts",
                    arguments.domain_name));
  }
  const fs::path directory = fs::path(arguments.link_directory) / arguments.volume;
  return VolumeSockets{directory / kNbdLinkName, directory / kVhostUserLinkName};
}

absl::Status remove_domain_volume(const fs::path& cluster_directory,
                                  const HotPlugArguments& arguments) {
  return change_running_domain(cluster_directory, arguments, remove_volume).status();
}

}  // namespace remora::libvirt
