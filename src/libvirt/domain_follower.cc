#include "libvirt/domain_follower.h"

#include <fmt/core.h>

#include <atomic>
#include <mutex>

#include "io/backoff.h"
#include "libvirt/domain_metadata.h"
#include "libvirt/guest_exit.h"
#include "libvirt/parallel_volumes.h"
#include "metadata/writer_ids.h"

namespace remora::libvirt {
namespace {

// Polls, because a command that waited for the migration would occupy one of libvirtd's threads.
void wait_for_memory_copy(const StartedDomain& started) {
  constexpr Duration kPollInterval = 25ms;
  do {
    const auto status = started.virsh.get_domain_status(started.domain.name);
    if (!status.ok() || (status->incoming_phase != IncomingPhase::kCopyingMemory &&
                         status->incoming_phase != IncomingPhase::kCopyingStorage)) {
      return;
    }
  } while (!started.qemu.wait_for_exit(kPollInterval));
}

// NBD does not show that the guest runs, and the source may die or resume instead of releasing.
// Fails while one of `ids` is a prepared destination. A domain may arrive paused, and run later.
absl::Status complete_incoming_migration(const StartedDomain& started, const AttachmentIds& ids,
                                         bool must_switch_over) {
  std::once_flag kill_flag;
  const auto complete_volume = [&](PlacementClient& client,
                                   const std::string& volume) -> absl::Status {
    if (must_switch_over && complete_migration(client, volume, started.host, ids.at(volume)).ok())
      return absl::OkStatus();
    const auto attachments = list_attachments(client, volume);
    if (!attachments.ok())
      return absl::IsNotFound(attachments.status()) ? absl::OkStatus() : attachments.status();
    if (is_attachment(attachments->destination(), ids.at(volume)))
      return absl::UnavailableError(fmt::format("volume {} has not switched over", volume));
    // This instance can never write. Its release returns the other volumes to the source.
    if (is_attachment(attachments->owner(), started.links.get_source_attachment_id(volume)) &&
        attachments->owner().domain().is_running()) {
      std::call_once(kill_flag, [&] {
        started.virsh.log_kill_reason(started.domain.name, volume, KillReason::kSourceKeptVolume)
            .IgnoreError();
        started.qemu.kill().IgnoreError();
      });
    }
    return absl::OkStatus();
  };
  return run_for_each_volume(started.cluster_directory, started.domain.volumes, complete_volume);
}

AttachmentIds list_linked_ids(const LibvirtLinks& links) {
  AttachmentIds ids;
  for (const std::string& volume : links.list_claimed_volumes()) {
    if (const uint64_t id = links.get_attachment_id(volume)) ids[volume] = id;
  }
  return ids;
}

std::string format_linked_metadata(const LibvirtLinks& links) {
  const AttachmentIds ids = list_linked_ids(links);
  AttachmentIds writer_ids;
  for (const auto& [volume, id] : ids) {
    if (const auto writer_id = links.get_previous_writer_id(volume))
      writer_ids[volume] = *writer_id;
  }
  return format_metadata(ids, writer_ids, links.get_memory_snapshot_id());
}

// Call it once the metadata has a `memory_snapshot_id`, so that no later save lacks one.
absl::Status record_upgrade(const StartedDomain& started, const AttachmentIds& ids) {
  if (!started.links.has_upgrade_mark() || started.links.get_memory_snapshot_id() == 0)
    return absl::OkStatus();
  const auto record_volume = [&](PlacementClient& client,
                                 const std::string& volume) -> absl::Status {
    const auto attachments = list_attachments(client, volume);
    if (!attachments.ok())
      return absl::IsNotFound(attachments.status()) ? absl::OkStatus() : attachments.status();
    const auto& owner = attachments->owner();
    if (!is_attachment(owner, ids.at(volume)) || owner.memory_snapshot_id() != 0)
      return absl::OkStatus();
    REMORA_RETURN_IF_ERROR(record_memory_snapshot_id(
        client, volume, started.host, started.domain.uuid, metadata::kUnprovenSaveId));
    // A daemon of version 0.5.0 ignores the id, so the next listing decides.
    return absl::UnavailableError(fmt::format("volume {} has no memory_snapshot_id yet", volume));
  };
  return run_for_each_volume(started.cluster_directory, started.domain.volumes, record_volume);
}

}  // namespace

absl::Status retry_until_exit(const Process& qemu, const std::function<absl::Status()>& attempt,
                              Duration max_delay) {
  Backoff backoff(25ms, max_delay);
  while (true) {
    absl::Status status = attempt();
    if (status.ok() || qemu.wait_for_exit(backoff.take_delay())) return status;
  }
}

absl::Status load_previous_writer_ids(const StartedDomain& started) {
  const AttachmentIds ids = list_linked_ids(started.links);
  REMORA_ASSIGN_OR_RETURN(const AttachmentIds writer_ids,
                          read_previous_writer_ids(started.cluster_directory, ids));
  for (const auto& [volume, writer_id] : writer_ids)
    REMORA_RETURN_IF_ERROR(started.links.set_previous_writer_id(volume, ids.at(volume), writer_id));
  return absl::OkStatus();
}

// Concurrent writers need no lock: the last write is followed by a comparison with the links.
absl::Status write_metadata(const StartedDomain& started) {
  while (true) {
    const std::string element = format_linked_metadata(started.links);
    if (started.qemu.wait_for_exit(0s)) return absl::AbortedError("the domain's QEMU has exited");
    REMORA_RETURN_IF_ERROR(started.virsh.set_metadata(started.domain.uuid, element));
    if (format_linked_metadata(started.links) == element) return absl::OkStatus();
  }
}

absl::Status exclude_migration_source(const StartedDomain& started) {
  const LibvirtLinks& links = started.links;
  std::set<std::string> volumes;
  AttachmentIds source_ids;
  bool has_list = false;
  for (const std::string& volume : links.list_claimed_volumes()) {
    const uint64_t source_id = source_ids[volume] = links.get_source_attachment_id(volume);
    has_list |= links.has_incoming_list(volume);
    if (links.has_incoming_list(volume) || (source_id != 0 && !links.is_source_excluded(volume)))
      volumes.insert(volume);
  }
  // The removal of the lists is proof too, and version 0.5.0 has left no other.
  const bool had_lists =
      std::ranges::count_if(source_ids, [](const auto& entry) { return entry.second != 0; }) > 1;
  std::atomic<bool> has_written = false;
  const auto check_source = [&](PlacementClient& client,
                                const std::string& volume) -> absl::Status {
    const auto attachments = list_attachments(client, volume);
    if (!attachments.ok())
      return absl::IsNotFound(attachments.status()) ? absl::OkStatus() : attachments.status();
    const auto& owner = attachments->owner();
    if (is_attachment(owner, links.get_attachment_id(volume)) && owner.domain().has_written())
      has_written = true;
    if (is_attachment(owner, source_ids.at(volume)) || attachments->has_running_takeover() ||
        may_have_vm(attachments->source())) {
      return absl::UnavailableError(
          fmt::format("the source of the last migration of domain {0} has not confirmed its exit, "
                      "and may still use volume {1}; if it is lost, run `remora volume attach {1} "
                      "--host {2} --force`",
                      started.domain.name, volume, started.host));
    }
    return absl::OkStatus();
  };
  absl::Status status = had_lists && !has_list
                            ? absl::OkStatus()
                            : run_for_each_volume(started.cluster_directory, volumes, check_source);
  // While the lists exist, the daemon has not made the migration final for every volume.
  if (!status.ok() && (has_list || !has_written)) return status;
  // The links may belong to the domain's next instance.
  if (started.qemu.wait_for_exit(0s)) return absl::OkStatus();
  for (const std::string& volume : volumes) {
    // From now on, no volume's writes depend on another, which may have been detached.
    links.remove_incoming_list(volume);
    REMORA_RETURN_IF_ERROR(links.mark_source_excluded(volume, source_ids.at(volume)));
  }
  return absl::OkStatus();
}

// `virsh metadata` waits for libvirt's job, so it usually precedes the user's next command.
absl::Status follow_domain_start(const StartedDomain& started) {
  const LibvirtDomain& domain = started.domain;
  const Process& qemu = started.qemu;
  wait_for_memory_copy(started);
  AttachmentIds ids;
  bool has_source = false;
  for (const std::string& volume : domain.volumes) {
    ids[volume] = started.links.get_attachment_id(volume);
    has_source |= started.links.get_source_attachment_id(volume) != 0;
  }
  if (has_source) {
    REMORA_RETURN_IF_ERROR(retry_until_exit(qemu, [&] { return write_metadata(started); }));
    bool has_nbd_guest_run = false;
    const auto complete_volumes = [&] {
      if (!has_nbd_guest_run && !domain.nbd_sockets.empty())
        has_nbd_guest_run =
            started.virsh.get_domain_state(domain.uuid).value_or("").starts_with("running");
      return complete_incoming_migration(started, ids, has_nbd_guest_run);
    };
    REMORA_RETURN_IF_ERROR(retry_until_exit(qemu, complete_volumes, /*max_delay=*/1s));
  }
  const auto write_writer_ids = [&]() -> absl::Status {
    absl::Status read_status = load_previous_writer_ids(started);
    if (read_status.ok() || !has_source) REMORA_RETURN_IF_ERROR(write_metadata(started));
    return read_status;
  };
  REMORA_RETURN_IF_ERROR(retry_until_exit(qemu, write_writer_ids));
  return retry_until_exit(qemu, [&] {
    absl::Status status = exclude_migration_source(started);
    status.Update(record_upgrade(started, ids));
    return status;
  });
}

}  // namespace remora::libvirt
