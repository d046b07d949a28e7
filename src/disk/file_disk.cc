#include "disk/file_disk.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <blkid.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <fstream>
#include <thread>

#include "base/buffer.h"
#include "base/status_macros.h"
#include "base/types.h"
#include "io/event_loop.h"
#include "os/durable_file.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora {
namespace {

// A killed process holds its lock until its last requests have completed.
constexpr Duration kLockTimeout = 1s;
constexpr Duration kLockRetryDelay = 10ms;

// O_EXCL refuses a block device that is mounted, or part of another device. A file ignores it.
absl::StatusOr<FileDescriptor> open_exclusively(const std::string& path) {
  for (Duration waited = 0s;; waited += kLockRetryDelay) {
    FileDescriptor file(open(path.c_str(), O_RDWR | O_EXCL | O_CLOEXEC));
    if (file.is_open() && flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
    if (errno != EWOULDBLOCK && errno != EBUSY) return make_errno_status("cannot open {}", path);
    if (waited >= kLockTimeout) {
      return absl::FailedPreconditionError(
          fmt::format("{} is locked by another process, or is a device that is in use", path));
    }
    std::this_thread::sleep_for(kLockRetryDelay);
  }
}

absl::Status check_size(const FileDescriptor& file, const std::string& path, uint64_t size_bytes) {
  struct stat attributes{};
  const off_t actual_bytes = lseek(file.get(), 0, SEEK_END);
  if (actual_bytes < 0 || fstat(file.get(), &attributes) != 0) {
    return make_errno_status("cannot determine the size of {}", path);
  }
  if (S_ISBLK(attributes.st_mode) ? std::cmp_less(actual_bytes, size_bytes)
                                  : std::cmp_not_equal(actual_bytes, size_bytes)) {
    return absl::FailedPreconditionError(fmt::format(
        "{} has {} bytes, but the configured size is {} bytes", path, actual_bytes, size_bytes));
  }
  return absl::OkStatus();
}

absl::Status enable_direct_io(const FileDescriptor& file, const std::string& path) {
  // A tmpfs file has no cache to bypass, and rejects O_DIRECT before Linux 6.6.
  if (is_tmpfs_file(file)) return absl::OkStatus();
  // Updating the access time would make reads wait for the journal. Only the file's owner may
  // prevent that.
  if (fcntl(file.get(), F_SETFL, O_DIRECT | O_NOATIME) != 0 &&
      fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    return make_errno_status("cannot enable O_DIRECT for {}", path);
  }
  return absl::OkStatus();
}

absl::Status write_zeros(const FileDescriptor& file, const std::string& path, uint64_t size_bytes,
                         const std::stop_token& stop) {
  spdlog::info("preallocating {} bytes in {}", size_bytes, path);
  const Buffer zeros(4 * kMiB);
  std::memset(zeros.data(), 0, zeros.size());
  for (uint64_t offset = 0; offset < size_bytes;) {
    if (stop.stop_requested()) return absl::CancelledError("preallocation was stopped");
    const ssize_t written_bytes =
        pwrite(file.get(), zeros.data(), std::min(zeros.size(), size_bytes - offset),
               static_cast<off_t>(offset));
    if (written_bytes < 0) {
      return make_errno_status("cannot preallocate {} bytes in {}", size_bytes, path);
    }
    offset += written_bytes;
  }
  return absl::OkStatus();
}

// The file gets its name last, so a crash cannot leave one that is only partly preallocated.
absl::Status create_disk_file(const std::string& path, uint64_t size_bytes, Allocation allocation,
                              const std::stop_token& stop) {
  const std::string partial_path = path + kPartialFileSuffix;
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor file,
                          open_file(partial_path, O_RDWR | O_CREAT | O_EXCL));
  const absl::Cleanup cleanup = [&] { remove_partial_file(path); };
  if (ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0) {
    return make_errno_status("cannot create {} with {} bytes", path, size_bytes);
  }
  if (allocation == Allocation::kWritten) {
    REMORA_RETURN_IF_ERROR(enable_direct_io(file, path));
    REMORA_RETURN_IF_ERROR(write_zeros(file, path, size_bytes, stop));
  }
  if (fsync(file.get()) != 0 || link(partial_path.c_str(), path.c_str()) != 0) {
    return make_errno_status("cannot create {}", path);
  }
  return absl::OkStatus();
}

}  // namespace

void remove_partial_file(const std::string& path) {
  const std::string partial_path = path + kPartialFileSuffix;
  struct stat attributes{};
  // XFS frees an unlinked file's blocks in the background, but a truncated one's at once. A second
  // link means that the file is complete, and is a store's data.
  if (lstat(partial_path.c_str(), &attributes) == 0 && S_ISREG(attributes.st_mode) &&
      attributes.st_nlink == 1) {
    std::ignore = truncate(partial_path.c_str(), 0);
  }
  unlink(partial_path.c_str());
}

absl::StatusOr<FileDescriptor> open_disk_file(const std::string& path, uint64_t size_bytes,
                                              Allocation allocation, const std::stop_token& stop) {
  if (size_bytes == 0 || size_bytes % kBlockBytes != 0) {
    return absl::InvalidArgumentError(fmt::format(
        "size_bytes={} of {} is not a positive multiple of {}", size_bytes, path, kBlockBytes));
  }
  struct stat attributes{};
  // A release before 0.3.0 left an empty file when its preallocation failed.
  if (lstat(path.c_str(), &attributes) != 0 ||
      (S_ISREG(attributes.st_mode) && attributes.st_size == 0 && unlink(path.c_str()) == 0)) {
    REMORA_RETURN_IF_ERROR(create_disk_file(path, size_bytes, allocation, stop));
  }
  REMORA_ASSIGN_OR_RETURN(FileDescriptor file, open_exclusively(path));
  REMORA_RETURN_IF_ERROR(check_size(file, path, size_bytes));
  REMORA_RETURN_IF_ERROR(enable_direct_io(file, path));
  // Also makes a killed predecessor's unsynced writes durable, before recovery relies on them.
  REMORA_RETURN_IF_ERROR(sync_file_and_directory(file, path));
  return file;
}

// An unknown option counts as absent.
bool are_timestamps_journaled(const FileDescriptor& file) {
  struct statfs file_system{};
  struct stat attributes{};
  if (fstatfs(file.get(), &file_system) != 0 || fstat(file.get(), &attributes) != 0) return true;
  if (file_system.f_type != EXT4_SUPER_MAGIC) return false;
  const std::string device =
      fmt::format("{}:{}", major(attributes.st_dev), minor(attributes.st_dev));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    // The last field has the options of the superblock; see proc_pid_mountinfo(5).
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() > 2 && fields[2] == device) {
      return (fields.back() + ",").find(",lazytime,") == std::string::npos;
    }
  }
  return true;
}

bool is_file_growth_blocked(const std::string& path, uint64_t growth_bytes) {
  // ext4 counts up to this many blocks as free that not even root can allocate.
  constexpr uint64_t kMetadataReserveBlocks = 4096;
  struct stat attributes{};
  struct statfs file_system{};
  if (stat(path.c_str(), &attributes) != 0 || !S_ISREG(attributes.st_mode) ||
      std::cmp_less(attributes.st_size - attributes.st_blocks * S_BLKSIZE, growth_bytes) ||
      statfs(path.c_str(), &file_system) != 0 || file_system.f_blocks == 0) {
    return false;
  }
  uint64_t free_blocks = file_system.f_bavail;
  if (geteuid() == 0 && file_system.f_bfree > free_blocks + kMetadataReserveBlocks)
    free_blocks = file_system.f_bfree - kMetadataReserveBlocks;
  return free_blocks * file_system.f_frsize < growth_bytes;
}

absl::Status check_disk_size(const std::string& path, uint64_t size_bytes) {
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY);
  std::error_code error;
  // Any other error takes only that device out of service, and an empty file is created again.
  if (!file.ok() || std::filesystem::is_directory(path, error) ||
      lseek(file->get(), 0, SEEK_END) <= 0) {
    return absl::OkStatus();
  }
  return check_size(*file, path, size_bytes);
}

absl::Status check_no_foreign_signature(const std::string& path) {
  blkid_probe probe = blkid_new_probe_from_filename(path.c_str());
  if (probe == nullptr) return make_errno_status("cannot probe {} for signatures", path);
  const absl::Cleanup free_probe = [probe] { blkid_free_probe(probe); };
  blkid_probe_enable_partitions(probe, 1);
  const int result = blkid_do_fullprobe(probe);
  if (result < 0)
    return absl::UnavailableError(fmt::format("cannot probe {} for signatures", path));
  for (const char* name : {"TYPE", "PTTYPE"}) {
    const char* type = nullptr;
    if (blkid_probe_lookup_value(probe, name, &type, nullptr) != 0) continue;
    return absl::FailedPreconditionError(fmt::format(
        "{0} has a signature of type {1}. If its content is obsolete, run `wipefs --all {0}`", path,
        type));
  }
  return absl::OkStatus();
}

}  // namespace remora
