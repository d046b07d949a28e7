#include "libvirt/domain_release.h"

#include <chrono>
#include <thread>

#include "base/status_macros.h"
#include "libvirt/background_process.h"
#include "libvirt/domain_attachment.h"

namespace remora::libvirt {
namespace {

using enum GuestExit::Attempt;

// Longer than QEMU takes to reconnect to a restarted daemon.
constexpr Duration kRetryPeriod = 3s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kBackgroundRetryInterval = 500ms;

void load_claim(GuestExit& guest_exit, const LibvirtLinks& links, const std::string& volume) {
  guest_exit.set_attachment_ids(volume, links.get_attachment_id(volume),
                                links.get_source_attachment_id(volume),
                                links.is_source_excluded(volume));
}

absl::Status release_with_retries(GuestExit& guest_exit, const std::set<std::string>& volumes) {
  const auto deadline = std::chrono::steady_clock::now() + kRetryPeriod;
  while (std::chrono::steady_clock::now() < deadline) {
    if (guest_exit.release_volumes(volumes, kEarly).ok()) return absl::OkStatus();
    std::this_thread::sleep_for(kRetryInterval);
  }
  return guest_exit.release_volumes(volumes, kLast);
}

// Holds the locks during the attempt, so that no domain starts with these volumes meanwhile.
absl::Status release_pending_volumes(GuestExit& guest_exit, const LibvirtLinks& links,
                                     const std::set<std::string>& volumes) {
  std::set<std::string> pending_volumes;
  std::vector<FileDescriptor> locks;
  for (const std::string& volume : volumes) {
    if (auto lock = links.lock_pending_release(volume)) {
      pending_volumes.insert(volume);
      locks.push_back(*std::move(lock));
    }
  }
  absl::Status status = guest_exit.release_volumes(pending_volumes, kDelayed);
  if (!status.ok() && !absl::IsPermissionDenied(status)) return status;
  for (const std::string& volume : pending_volumes) links.remove_pending_release(volume);
  return absl::OkStatus();
}

absl::Status start_background_release(GuestExit& guest_exit, const LibvirtLinks& links,
                                      const std::set<std::string>& volumes) {
  return start_background_process([&] {
    do {
      std::this_thread::sleep_for(kBackgroundRetryInterval);
    } while (!release_pending_volumes(guest_exit, links, volumes).ok());
  });
}

}  // namespace

absl::Status release_claimed_volumes(GuestExit guest_exit, const LibvirtLinks& links,
                                     const std::set<std::string>& volumes) {
  for (const std::string& volume : volumes) {
    load_claim(guest_exit, links, volume);
    // A host that passes a volume here after this release has listed it then finds it unclaimed.
    links.remove_links(volume);
  }
  absl::Status status = release_with_retries(guest_exit, volumes);
  for (const std::string& volume : volumes) {
    if (!status.ok()) status.Update(links.mark_pending_release(volume));
    links.remove_claim(volume);
  }
  if (status.ok()) return status;
  status.Update(start_background_release(guest_exit, links, volumes));
  return status;
}

absl::Status resume_pending_releases(const std::filesystem::path& cluster_directory,
                                     const std::filesystem::path& link_directory,
                                     const std::set<std::string>& volumes) {
  REMORA_ASSIGN_OR_RETURN(const std::string host, load_host_name(cluster_directory));
  LibvirtLinks links(link_directory, /*domain_uuid=*/"", /*pid_path=*/"");
  std::map<std::string, std::set<std::string>> volumes_by_release_id;
  for (const std::string& volume : volumes)
    volumes_by_release_id[links.read_release_id(volume)].insert(volume);
  volumes_by_release_id.erase("");
  for (const auto& [release_id, domain_volumes] : volumes_by_release_id) {
    links.set_release_id(release_id);
    GuestExit guest_exit(cluster_directory, host, /*domain_uuid=*/"");
    REMORA_RETURN_IF_ERROR(start_background_release(guest_exit, links, domain_volumes));
  }
  return absl::OkStatus();
}

absl::Status release_unplugged_volume(GuestExit guest_exit, const LibvirtLinks& links,
                                      const std::string& volume) {
  load_claim(guest_exit, links, volume);
  REMORA_RETURN_IF_ERROR(release_with_retries(guest_exit, {volume}));
  links.remove_claim(volume);
  return absl::OkStatus();
}

}  // namespace remora::libvirt
