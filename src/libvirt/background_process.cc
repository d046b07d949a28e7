#include "libvirt/background_process.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora::libvirt {

absl::Status start_background_process(const std::function<void()>& function) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor null_device, open_file("/dev/null", O_RDWR));
  const pid_t child_pid = fork();
  if (child_pid != 0) return child_pid > 0 ? absl::OkStatus() : make_errno_status("fork");
  setsid();
  // libvirt waits for the end of the hook's output.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.get(), descriptor);
  }
  function();
  _exit(0);
}

}  // namespace remora::libvirt
