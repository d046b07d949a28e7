#include "libvirt/snapshot_watcher.h"

#include <fmt/core.h>

#include <random>

#include "base/status_macros.h"
#include "libvirt/background_process.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

absl::Status replace_snapshot_id(const LibvirtLinks& links) {
  std::random_device device;
  return links.set_memory_snapshot_id(std::uniform_int_distribution<uint64_t>(1)(device));
}

// Returns the id in the image of the save in which the instance has ended, and otherwise zero.
// libvirt saves the status when a job begins, and changes no metadata until it ends.
absl::StatusOr<uint64_t> watch_snapshots(const StartedDomain& started) {
  bool needs_metadata = false;
  std::optional<StatusVersion> save_start;  // Of the current job, if that is a save.
  while (true) {
    REMORA_ASSIGN_OR_RETURN(const auto version, started.virsh.read_status_version());
    if (!version) return save_start ? save_start->status->memory_snapshot_id : 0;
    const std::optional<DomainStatus>& status = version->status;
    if (status && status->job == DomainJob::kSave) {
      if (!save_start) save_start = version;
      continue;
    }
    // A failed save leaves an incomplete image, unless libvirtd has died after writing it.
    const bool has_interrupted_save = save_start && save_start->writer_pid != version->writer_pid;
    save_start.reset();
    if (!status || ((status->job == DomainJob::kSnapshot || has_interrupted_save) &&
                    status->memory_snapshot_id == started.links.get_memory_snapshot_id())) {
      if (started.qemu.wait_for_exit(0s)) return 0;  // The id may be the next instance's.
      REMORA_RETURN_IF_ERROR(
          retry_until_exit(started.qemu, [&] { return replace_snapshot_id(started.links); }));
      needs_metadata = true;
    }
    // Without a status, no further version may follow before a save. `virsh` waits for any job.
    if (!needs_metadata || (status && status->job != DomainJob::kNone)) continue;
    REMORA_RETURN_IF_ERROR(retry_until_exit(started.qemu, [&] { return write_metadata(started); }));
    needs_metadata = false;
  }
}

}  // namespace

absl::StatusOr<bool> assign_memory_snapshot_id(const StartedDomain& started,
                                               const fs::path& status_path) {
  if (std::error_code ignored;
      !fs::exists(status_path, ignored) || started.links.is_save_proof_locked()) {
    return false;
  }
  // The domain runs without a watcher, but the restore of its save is refused.
  const absl::Status status =
      started.virsh.open_status_history(started.domain.name, started.qemu.get_pid());
  if (!status.ok()) fmt::print(stderr, "remora: warning: {}\n", std::string(status.message()));
  // An older id may be in the image of a snapshot that precedes the history.
  REMORA_RETURN_IF_ERROR(replace_snapshot_id(started.links));
  return status.ok();
}

absl::Status start_snapshot_watcher(const StartedDomain& started) {
  REMORA_ASSIGN_OR_RETURN(const auto proof_file, started.links.try_lock_save_proof());
  if (!proof_file) return absl::OkStatus();
  return start_background_process([&] {
    if (const uint64_t id = watch_snapshots(started).value_or(0))
      started.links.write_save_proof(*proof_file, id).IgnoreError();
  });
}

}  // namespace remora::libvirt
