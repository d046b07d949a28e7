// The daemon refuses a guest whose memory may be stale by leaving its QEMU blocked. libvirt has no
// hook at that moment, and resumes the migration's source only once that QEMU has exited.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "os/process.h"

namespace remora::libvirt {

struct StartFifo {
  std::filesystem::path socket_path;
  std::filesystem::path path;
  FileDescriptor file;
  bool is_accepted = false;
};

// Gives the file at `path` to the owner of `socket`, which is the daemon.
absl::Status copy_socket_owner(const std::filesystem::path& socket,
                               const std::filesystem::path& path);
// Opens or creates the FIFO of the socket to which `link` points: see kGuestStartFifoSuffix.
absl::StatusOr<StartFifo> create_start_fifo(const std::filesystem::path& link);

// Starts a background process that kills `qemu` if the daemon refuses the guest on one of
// `vhost_user_sockets`. It ends once all have accepted the guest, or QEMU has exited.
// The caller must have only one thread.
absl::Status watch_guest_start(const Process& qemu,
                               const std::vector<std::filesystem::path>& vhost_user_sockets);

}  // namespace remora::libvirt
