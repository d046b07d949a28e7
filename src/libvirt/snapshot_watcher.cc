#include "libvirt/snapshot_watcher.h"

#include <sys/stat.h>

#include <random>
#include <tuple>

#include "base/status_macros.h"
#include "libvirt/background_process.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

using Clock = std::chrono::steady_clock;

// inotify has 128 instances for each user, and a host may have more domains.
constexpr Duration kPollInterval = 20ms;
// Between two polls that are further apart, a snapshot may have begun and ended.
constexpr Duration kMaxPollGap = 3 * kPollInterval;
// After a longer gap, the id changes whatever libvirt's state is, even if that prevents the restore
// of a save that has begun.
constexpr Duration kMaxPollGapBeforeSave = 5s;
// After a short gap, a paused domain gets its new id only once its status has been constant for
// this long. A save often follows a suspend at once, and would have the old id.
constexpr Duration kPausedIdDelay = 2500ms;

// libvirt replaces the file at each change.
auto get_file_version(const fs::path& path) {
  struct stat attributes{};
  stat(path.c_str(), &attributes);
  return std::tuple(attributes.st_ino, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
}

absl::Status replace_snapshot_id(const LibvirtLinks& links) {
  std::random_device device;
  return links.set_memory_snapshot_id(std::uniform_int_distribution<uint64_t>(1)(device));
}

// Returns the domain's id if its last job was a save, and otherwise zero. A new id reaches the
// metadata only after the snapshot's job, so no image of a snapshot has it.
absl::StatusOr<uint64_t> watch_snapshots(const StartedDomain& started, const fs::path& status_path,
                                         bool has_new_id) {
  decltype(get_file_version(status_path)) version;
  // An older id may be in the image of a snapshot that no process has seen.
  Clock::time_point poll_time = Clock::now() - (has_new_id ? 0s : kMaxPollGapBeforeSave);
  Duration max_gap = kMaxPollGap;
  bool has_missed_change = false;
  bool needs_metadata = false;
  Clock::time_point replacement_time = Clock::time_point::max();
  uint64_t saved_id = 0;
  for (bool has_exited = false; !has_exited;) {
    has_exited = started.qemu.wait_for_exit(kPollInterval);
    const Clock::time_point previous_poll_time = std::exchange(poll_time, Clock::now());
    const auto previous_version = std::exchange(version, get_file_version(status_path));
    const bool is_unchanged = version == previous_version;
    if (is_unchanged && poll_time < replacement_time) continue;
    const auto status = started.virsh.get_domain_status(started.domain.name);
    const Duration gap = Clock::now() - previous_poll_time;
    if (!status.ok())
      return started.qemu.wait_for_exit(0s) && gap <= kMaxPollGapBeforeSave ? saved_id : 0;
    // Each snapshot pauses the domain, which writes again only after it is unpaused.
    has_missed_change |= gap > std::exchange(max_gap, kMaxPollGap);
    if (status->outgoing.phase == OutgoingPhase::kNeverPaused) has_missed_change = false;
    const bool is_idle = status->job == DomainJob::kNone;
    if (status->job == DomainJob::kSnapshot ||
        (has_missed_change &&
         (status->is_unpaused || (is_idle && is_unchanged) || gap > kMaxPollGapBeforeSave))) {
      if (started.qemu.wait_for_exit(0s)) return 0;  // The id may be the next instance's.
      REMORA_RETURN_IF_ERROR(replace_snapshot_id(started.links));
      has_missed_change = false;
      needs_metadata = true;
    }
    replacement_time =
        has_missed_change && is_idle ? poll_time + kPausedIdDelay : Clock::time_point::max();
    if (status->job == DomainJob::kSave) {
      saved_id = started.links.get_memory_snapshot_id();
    } else if (!started.qemu.wait_for_exit(0s)) {
      saved_id = 0;
    }
    if (!needs_metadata || !is_idle) continue;
    REMORA_RETURN_IF_ERROR(retry_until_exit(started.qemu, [&] { return write_metadata(started); }));
    needs_metadata = false;
    // That has changed the file too, which must cause a read but not count as a short gap.
    version = {};
    max_gap = kMaxPollGapBeforeSave;
  }
  return saved_id;
}

}  // namespace

absl::StatusOr<bool> assign_memory_snapshot_id(const LibvirtLinks& links,
                                               const fs::path& status_path) {
  std::error_code ignored;
  if (links.get_memory_snapshot_id() != 0 || !fs::exists(status_path, ignored)) return false;
  REMORA_RETURN_IF_ERROR(replace_snapshot_id(links));
  return true;
}

absl::Status start_snapshot_watcher(const StartedDomain& started, const fs::path& status_path,
                                    bool has_new_id) {
  if (started.links.get_memory_snapshot_id() == 0) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const auto proof_file, started.links.try_lock_save_proof());
  if (!proof_file) return absl::OkStatus();
  return start_background_process([&] {
    if (const uint64_t id = watch_snapshots(started, status_path, has_new_id).value_or(0))
      started.links.write_save_proof(*proof_file, id).IgnoreError();
  });
}

}  // namespace remora::libvirt
