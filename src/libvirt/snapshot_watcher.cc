#include "libvirt/snapshot_watcher.h"

#include <sys/stat.h>

#include <random>
#include <tuple>

#include "libvirt/background_process.h"
#include "libvirt/domain_metadata.h"
#include "libvirt/guest_exit.h"
#include "libvirt/parallel_volumes.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

using Clock = std::chrono::steady_clock;

// inotify has 128 instances for each user, and a host may have more domains.
constexpr Duration kPollInterval = 20ms;
// Between two polls that are further apart, a snapshot may have begun and ended.
constexpr Duration kMaxPollGap = 3 * kPollInterval;

// libvirt replaces the file at each change.
auto get_file_version(const fs::path& path) {
  struct stat attributes{};
  stat(path.c_str(), &attributes);
  return std::tuple(attributes.st_ino, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
}

std::set<std::string> list_linked_volumes(const LibvirtLinks& links, const AttachmentIds& ids) {
  std::set<std::string> volumes;
  for (const auto& [volume, id] : ids) {
    if (links.get_attachment_id(volume) == id) volumes.insert(volume);
  }
  return volumes;
}

// The metadata changes last, and libvirt delays that until the snapshot has ended. So no image of
// an earlier or concurrent snapshot has the new id.
absl::Status outdate_images(const StartedDomain& started, const AttachmentIds& ids) {
  std::random_device device;
  const uint64_t snapshot_id = std::uniform_int_distribution<uint64_t>(1)(device);
  const auto record_id = [&](PlacementClient& client, const std::string& volume) {
    REMORA_RETURN_IF_ERROR(started.links.set_memory_snapshot_id(volume, snapshot_id));
    return record_memory_snapshot(client, volume, started.host, started.domain.uuid, snapshot_id);
  };
  REMORA_RETURN_IF_ERROR(retry_until_exit(started.qemu, [&] {
    return run_for_each_volume(started.cluster_directory, list_linked_volumes(started.links, ids),
                               record_id);
  }));
  return retry_until_exit(started.qemu, [&] {
    return write_metadata(started, [&](const AttachmentIds& linked_ids) {
      return read_previous_writer_ids(started.cluster_directory, linked_ids);
    });
  });
}

void watch_snapshots(const StartedDomain& started, const fs::path& status_path) {
  AttachmentIds ids;
  std::vector<FileDescriptor> locks;
  for (const std::string& volume : started.links.list_claimed_volumes()) {
    if (auto lock = started.links.try_lock_claim(volume)) {
      ids[volume] = started.links.get_attachment_id(volume);
      locks.push_back(*std::move(lock));
    }
  }
  decltype(get_file_version(status_path)) version;
  Clock::time_point poll_time;  // Nothing is known about the time before the first poll.
  while (!ids.empty() && !started.qemu.wait_for_exit(kPollInterval)) {
    const Clock::time_point previous_poll_time = std::exchange(poll_time, Clock::now());
    const auto previous_version = std::exchange(version, get_file_version(status_path));
    if (version == previous_version) continue;
    const auto status = started.virsh.get_domain_status(started.domain.name);
    if (!status.ok() || list_linked_volumes(started.links, ids).empty()) return;
    const bool has_gap = Clock::now() - previous_poll_time > kMaxPollGap;
    if (!status->has_snapshot_job && !(status->is_unpaused && has_gap)) continue;
    if (!outdate_images(started, ids).ok()) return;
    // That has changed the file too, which must cause a read but not count as a gap.
    version = get_file_version(status_path);
    poll_time = Clock::now();
    if (const auto next = started.virsh.get_domain_status(started.domain.name);
        next.ok() && next->has_snapshot_job) {
      version = {};
    }
  }
}

}  // namespace

absl::Status start_snapshot_watcher(const StartedDomain& started, const fs::path& status_path) {
  if (std::error_code ignored; !fs::exists(status_path, ignored)) return absl::OkStatus();
  return start_background_process([&] { watch_snapshots(started, status_path); });
}

}  // namespace remora::libvirt
