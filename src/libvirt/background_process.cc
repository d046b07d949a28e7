#include "libvirt/background_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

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

absl::StatusOr<FileDescriptor> start_awaitable_process(const std::function<void()>& function) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_errno_status("pipe2");
  FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  REMORA_RETURN_IF_ERROR(start_background_process(function));
  return read_end;
}

}  // namespace remora::libvirt
