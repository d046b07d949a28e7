#include "reactor/durable_file.h"

#include <fcntl.h>

#include <filesystem>

#include "reactor/system_error.h"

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

}  // namespace remora
