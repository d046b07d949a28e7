// Every version of a domain's status file, however late it is read. libvirt writes each version to
// a new file, and a queued fanotify event keeps that file readable after its replacement.
#pragma once

#include <optional>

#include "libvirt/domain_status.h"
#include "os/process.h"

namespace remora::libvirt {

struct StatusVersion {
  // Empty if the file is incomplete, or versions may be lost.
  std::optional<DomainStatus> status;
  pid_t writer_pid = 0;
};

class StatusHistory {
 public:
  // Queues the versions that libvirt writes from now on. Requires CAP_SYS_ADMIN.
  static absl::StatusOr<StatusHistory> open(const std::filesystem::path& status_path,
                                            pid_t qemu_pid);

  // Waits for the next version. Returns nothing if the queue is empty and QEMU has exited. Fails
  // with kCancelled if the queue is empty and `cancellation_descriptor` is readable.
  absl::StatusOr<std::optional<StatusVersion>> read_version(int cancellation_descriptor) const;

 private:
  StatusHistory(FileDescriptor queue, std::filesystem::path status_path, Process qemu)
      : queue_(std::move(queue)), status_path_(std::move(status_path)), qemu_(std::move(qemu)) {}

  FileDescriptor queue_;
  std::filesystem::path status_path_;
  Process qemu_;
};

}  // namespace remora::libvirt
