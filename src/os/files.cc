#include "os/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <thread>

#include "base/status_macros.h"
#include "os/durable_file.h"
#include "os/system_error.h"

namespace remora {

absl::StatusOr<FileDescriptor> open_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return make_errno_status("cannot open {}", path.string());
  return file;
}

absl::StatusOr<std::string> read_file(const std::filesystem::path& path, uint64_t offset_bytes) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  return read_content(file, path, offset_bytes);
}

absl::StatusOr<std::string> read_content(const FileDescriptor& file,
                                         const std::filesystem::path& path, uint64_t offset_bytes) {
  std::string content;
  std::array<char, 4096> buffer;
  while (true) {
    const ssize_t size_bytes =
        pread(file.get(), buffer.data(), buffer.size(), offset_bytes + content.size());
    if (size_bytes < 0) return make_errno_status("cannot read {}", path.string());
    if (size_bytes == 0) return content;
    content.append(buffer.data(), size_bytes);
  }
}

absl::Status write_content(const FileDescriptor& file, const std::filesystem::path& path,
                           std::string_view content) {
  while (!content.empty()) {
    const ssize_t size_bytes = write(file.get(), content.data(), content.size());
    if (size_bytes < 0) return make_errno_status("cannot write {}", path.string());
    content.remove_prefix(size_bytes);
  }
  return absl::OkStatus();
}

absl::Status create_file(const std::filesystem::path& path, const std::string& content) {
  if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path());
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL));
  REMORA_RETURN_IF_ERROR(write_content(file, path, content));
  return sync_file_and_directory(file, path);
}

absl::Status replace_file(const std::filesystem::path& path, const std::string& content,
                          mode_t mode) {
  const std::string temporary_path = path.string() + ".new";
  std::filesystem::remove(temporary_path);  // An interrupted call may have left it.
  REMORA_RETURN_IF_ERROR(create_file(temporary_path, content));
  std::filesystem::permissions(temporary_path, static_cast<std::filesystem::perms>(mode));
  return rename_durably(temporary_path, path);
}

absl::Status copy_file(const std::string& source_path, const std::string& path, mode_t mode) {
  REMORA_ASSIGN_OR_RETURN(const std::string content, read_file(source_path));
  return replace_file(path, content, mode);
}

absl::StatusOr<FileDescriptor> lock_file(const std::filesystem::path& path) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDONLY));
  if (flock(file.get(), LOCK_EX) != 0) {
    return make_errno_status("cannot lock {}", path.string());
  }
  return file;
}

absl::Status wait_until_unlocked(const std::filesystem::path& path, Duration timeout) {
  constexpr Duration kPollInterval = 10ms;
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY);
  if (absl::IsNotFound(file.status())) return absl::OkStatus();
  REMORA_RETURN_IF_ERROR(file.status());
  for (Duration elapsed = 0s; elapsed <= timeout; elapsed += kPollInterval) {
    if (flock(file->get(), LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
    std::this_thread::sleep_for(kPollInterval);
  }
  return absl::AbortedError(path.string() + " is locked by a running process");
}

absl::Status check_directory_is_empty(const std::filesystem::path& directory,
                                      std::string_view purpose) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().filename() == "lost+found") continue;
    return absl::FailedPreconditionError(
        fmt::format("cannot create {} in {}, which is not empty: it contains {}", purpose,
                    directory.string(), entry.path().filename().string()));
  }
  return absl::OkStatus();
}

absl::Status create_private_directory(const std::filesystem::path& path) {
  struct stat attributes{};
  if ((mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      lstat(path.c_str(), &attributes) != 0) {
    return make_errno_status("cannot create {}", path.string());
  }
  if (!S_ISDIR(attributes.st_mode) || (attributes.st_mode & ACCESSPERMS) != S_IRWXU ||
      attributes.st_uid != geteuid()) {
    return absl::PermissionDeniedError(fmt::format(
        "{} exists, and is not a directory of uid {} with mode 0700", path.string(), geteuid()));
  }
  return absl::OkStatus();
}

void spread_subdirectories(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  int flags = 0;
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_TOPDIR_FL;
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

}  // namespace remora
