#include "libvirt/status_history.h"

#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/fanotify.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <array>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr int kInodeCheckIntervalMs = 1000;

bool lacks_free_inode(const fs::path& directory) {
  struct statvfs usage{};
  return statvfs(directory.c_str(), &usage) == 0 && usage.f_files != 0 && usage.f_ffree == 0;
}

// libvirt writes NAME.new, and renames it to NAME.
bool is_version_of(const fs::path& path, const std::string& file_name) {
  const std::string name = path.filename();
  return absl::StripSuffix(absl::StripSuffix(name, " (deleted)"), ".new") == file_name;
}

}  // namespace

absl::StatusOr<StatusHistory> StatusHistory::open(const fs::path& status_path, pid_t qemu_pid) {
  REMORA_ASSIGN_OR_RETURN(Process qemu, Process::open(qemu_pid));
  FileDescriptor queue(fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC));
  if (!queue.is_open()) return make_errno_status("fanotify_init");
  const fs::path directory = status_path.parent_path();
  if (fanotify_mark(queue.get(), FAN_MARK_ADD, FAN_CLOSE_WRITE | FAN_EVENT_ON_CHILD, AT_FDCWD,
                    directory.c_str()) != 0) {
    return make_errno_status("fanotify_mark of {}", directory.string());
  }
  return StatusHistory(std::move(queue), status_path, std::move(qemu));
}

absl::StatusOr<std::optional<StatusVersion>> StatusHistory::read_version(
    int cancellation_descriptor) const {
  while (true) {
    const bool has_exited = qemu_.wait_for_exit(0s);  // Must precede the read of an empty queue.
    fanotify_event_metadata event{};
    if (read(queue_.get(), &event, sizeof event) < 0) {
      if (errno != EAGAIN) return make_errno_status("read of a fanotify event");
      if (has_exited) return std::nullopt;
      std::array<pollfd, 3> descriptors{{{cancellation_descriptor, POLLIN, 0},
                                         {queue_.get(), POLLIN, 0},
                                         {qemu_.get_pidfd(), POLLIN, 0}}};
      // Without an inode, libvirt creates no file, so no event shows the lost versions. They are
      // reported once the shortage has ended, because the reader's reaction must follow them.
      bool has_lacked_inode = false;
      do {
        const bool lacks_inode = lacks_free_inode(status_path_.parent_path());
        if (has_lacked_inode && !lacks_inode) break;
        has_lacked_inode = lacks_inode;
      } while (poll(descriptors.data(), descriptors.size(), kInodeCheckIntervalMs) == 0);
      if (descriptors[0].revents != 0) return absl::CancelledError("the reader has exited");
      if (has_lacked_inode) return StatusVersion();
      continue;
    }
    if ((event.mask & FAN_Q_OVERFLOW) != 0) return StatusVersion();
    const FileDescriptor file(event.fd);
    const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", file.get()));
    if (!is_version_of(path, status_path_.filename())) continue;
    const auto status = parse_domain_status(read_content(file, path).value_or(""));
    if (!status.ok()) return StatusVersion();
    return StatusVersion{.status = *status, .writer_pid = event.pid};
  }
}

}  // namespace remora::libvirt
