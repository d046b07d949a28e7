#include "daemon/process_lock.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>

#include "base/status_macros.h"
#include "os/files.h"

namespace remora {

absl::StatusOr<std::string> read_kernel_boot_id() {
  return read_file("/proc/sys/kernel/random/boot_id");
}

absl::StatusOr<ProcessLock> acquire_process_lock(const std::filesystem::path& path,
                                                 uint64_t process_id) {
  ProcessLock lock;
  REMORA_ASSIGN_OR_RETURN(lock.file, open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW));
  if (flock(lock.file.get(), LOCK_EX | LOCK_NB) != 0) return lock;
  // The file may be a copy from another machine, where its daemon still runs.
  REMORA_ASSIGN_OR_RETURN(const std::string boot_id, read_kernel_boot_id());
  REMORA_ASSIGN_OR_RETURN(const std::string content, read_content(lock.file, path));
  if (!content.starts_with(boot_id) ||
      !absl::SimpleAtoi(content.substr(boot_id.size()), &lock.ids.exited)) {
    lock.ids.exited = 0;
  }
  REMORA_RETURN_IF_ERROR(
      write_content(lock.file, path, fmt::format("{}{:020}\n", boot_id, process_id)));
  lock.ids.current = process_id;
  return lock;
}

}  // namespace remora
