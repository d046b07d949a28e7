#include "os/durable_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <filesystem>

#include "os/system_error.h"

namespace remora {

absl::Status sync_file_and_directory(const FileDescriptor& file, const std::string& path) {
  if (fsync(file.get()) != 0) return make_errno_status("cannot sync {}", path);
  const std::filesystem::path directory_path = std::filesystem::path(path).parent_path() / ".";
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || fsync(directory.get()) != 0) {
    return make_errno_status("cannot sync the directory of {}", path);
  }
  return absl::OkStatus();
}

absl::Status rename_durably(const std::string& source_path, const std::string& path) {
  const FileDescriptor file(open(source_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || rename(source_path.c_str(), path.c_str()) != 0) {
    return make_errno_status("cannot rename {} to {}", source_path, path);
  }
  return sync_file_and_directory(file, path);
}

bool is_tmpfs_file(const FileDescriptor& file) {
  struct statfs file_system{};
  struct stat attributes{};
  // A block device also reports tmpfs, which holds its node.
  return fstatfs(file.get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC &&
         fstat(file.get(), &attributes) == 0 && S_ISREG(attributes.st_mode);
}

}  // namespace remora
