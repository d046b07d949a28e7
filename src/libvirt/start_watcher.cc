#include "libvirt/start_watcher.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/status_macros.h"
#include "frontend/common/guest_start.h"
#include "libvirt/background_process.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

bool wait_for_refusal(const Process& qemu, std::vector<StartFifo>& fifos) {
  while (!qemu.wait_for_exit(0s)) {
    std::vector<pollfd> descriptors{{qemu.get_pidfd(), POLLIN, 0}};
    for (StartFifo& fifo : fifos) {
      for (GuestStart start{}; read(fifo.file.get(), &start, sizeof start) > 0;) {
        if (start == GuestStart::kRefused) return true;
        fifo.is_accepted = true;
      }
      descriptors.push_back({fifo.file.get(), POLLIN, 0});
    }
    if (std::ranges::all_of(fifos, &StartFifo::is_accepted)) return false;
    wait_until_readable(descriptors, 1h);
  }
  return false;
}

}  // namespace

// A stopped daemon has removed the socket, so the directory's owner then applies.
absl::Status copy_socket_owner(const fs::path& socket, const fs::path& path) {
  struct stat attributes{};
  const bool has_owner = stat(socket.c_str(), &attributes) == 0 ||
                         stat(socket.parent_path().c_str(), &attributes) == 0;
  if (has_owner && lchown(path.c_str(), attributes.st_uid, -1) == 0) return absl::OkStatus();
  return make_errno_status("cannot set the owner of {}", path.string());
}

absl::StatusOr<StartFifo> create_start_fifo(const fs::path& link) {
  const fs::path socket = link.parent_path() / fs::read_symlink(link);
  StartFifo fifo{.socket_path = socket, .path = socket.string() + kGuestStartFifoSuffix};
  if (mkfifo(fifo.path.c_str(), 0600) == 0) {
    REMORA_RETURN_IF_ERROR(copy_socket_owner(socket, fifo.path));
  } else if (errno != EEXIST) {
    return make_errno_status("cannot create {}", fifo.path.string());
  }
  REMORA_ASSIGN_OR_RETURN(fifo.file, open_file(fifo.path, O_RDWR | O_NONBLOCK | O_NOFOLLOW));
  return fifo;
}

absl::Status watch_guest_start(const Process& qemu,
                               const std::vector<fs::path>& vhost_user_sockets) {
  if (vhost_user_sockets.empty()) return absl::OkStatus();
  std::vector<StartFifo> fifos;
  for (const fs::path& socket : vhost_user_sockets) {
    REMORA_ASSIGN_OR_RETURN(fifos.emplace_back(), create_start_fifo(socket));
  }
  return start_background_process([&] {
    const bool is_refused = wait_for_refusal(qemu, fifos);
    for (const StartFifo& fifo : fifos) unlink(fifo.path.c_str());
    if (is_refused) qemu.kill().IgnoreError();
  });
}

}  // namespace remora::libvirt
