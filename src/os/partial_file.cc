#include "os/partial_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <map>
#include <set>
#include <thread>

#include "base/status_macros.h"
#include "os/durable_file.h"
#include "os/files.h"
#include "os/interrupt.h"
#include "os/system_error.h"

namespace remora {

namespace fs = std::filesystem;

namespace {

constexpr Duration kLockPollInterval = 5ms;

// Holds lock files, and deletes them on destruction. A lock of the targets or of their directory
// would deadlock with a caller that runs the command under flock(1).
class PublicationLocks {
 public:
  PublicationLocks() = default;
  PublicationLocks(const PublicationLocks&) = delete;
  PublicationLocks& operator=(const PublicationLocks&) = delete;
  ~PublicationLocks() {
    for (const auto& [path, file] : files_) unlink(path.c_str());
  }

  absl::Status lock_targets(const std::vector<fs::path>& target_paths) {
    std::set<fs::path> lock_paths;  // All processes lock them in this order.
    for (const fs::path& path : target_paths) {
      const uint32_t name_hash = compute_checksum(view_text(path.filename().native()));
      lock_paths.insert(fs::canonical(path.parent_path()) /
                        fmt::format("remora-partial-{:08x}.lock", name_hash));
    }
    for (const fs::path& path : lock_paths) REMORA_RETURN_IF_ERROR(acquire_lock(path));
    return absl::OkStatus();
  }

 private:
  absl::Status acquire_lock(const fs::path& path) {
    while (!is_interrupted()) {
      REMORA_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW));
      // Any other error shows a file system without locks.
      const bool is_busy = flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
      // The previous holder may have deleted the file.
      struct stat opened{};
      struct stat named{};
      if (!is_busy && fstat(file.get(), &opened) == 0 && stat(path.c_str(), &named) == 0 &&
          opened.st_ino == named.st_ino) {
        files_.emplace(path, std::move(file));
        return absl::OkStatus();
      }
      std::this_thread::sleep_for(kLockPollInterval);
    }
    return absl::CancelledError("interrupted");
  }

  std::map<fs::path, FileDescriptor> files_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<PartialFile>> PartialFile::create(const fs::path& path,
                                                                 bool may_overwrite) {
  const fs::file_status existing = fs::symlink_status(path);
  if (fs::exists(existing) && !(may_overwrite && fs::is_regular_file(existing))) {
    return absl::AlreadyExistsError(fmt::format("{} exists{}", path.string(),
                                                fs::is_regular_file(existing)
                                                    ? "; pass --overwrite to replace it"
                                                    : " and is not a regular file"));
  }
  std::unique_ptr<PartialFile> partial(new PartialFile());
  partial->path_ = fs::absolute(path);
  partial->may_overwrite_ = may_overwrite;
  std::string temporary_path = fs::absolute(path).replace_filename("remora-partial-XXXXXX");
  partial->file_ = FileDescriptor(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (partial->file_.get() < 0) return make_errno_status("cannot create {}", path.string());
  partial->temporary_path_ = std::move(temporary_path);
  return partial;
}

PartialFile::~PartialFile() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

absl::Status PartialFile::write(std::string_view content) {
  return write_content(file_, path_, content);
}

absl::Status PartialFile::write_at(uint64_t offset_bytes, Bytes data) {
  while (!data.empty()) {
    const ssize_t size_bytes = pwrite(file_.get(), data.data(), data.size(), offset_bytes);
    if (size_bytes < 0) return make_errno_status("cannot write {}", path_);
    offset_bytes += size_bytes;
    data = data.subspan(size_bytes);
  }
  return absl::OkStatus();
}

absl::Status PartialFile::read_at(uint64_t offset_bytes, MutableBytes data) const {
  while (!data.empty()) {
    const ssize_t size_bytes = pread(file_.get(), data.data(), data.size(), offset_bytes);
    if (size_bytes < 0) return make_errno_status("cannot read {}", path_);
    if (size_bytes == 0) break;
    offset_bytes += size_bytes;
    data = data.subspan(size_bytes);
  }
  std::ranges::fill(data, std::byte{});
  return absl::OkStatus();
}

absl::Status PartialFile::zero_range(uint64_t offset_bytes, uint64_t length_bytes) {
  const int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  if (fallocate(file_.get(), mode, offset_bytes, length_bytes) == 0) return absl::OkStatus();
  return write_at(offset_bytes, std::vector<std::byte>(length_bytes));
}

absl::Status PartialFile::set_size(uint64_t size_bytes) {
  if (ftruncate(file_.get(), size_bytes) == 0) return absl::OkStatus();
  return make_errno_status("cannot extend {} to {} bytes", path_, size_bytes);
}

absl::Status PartialFile::publish_files(const std::vector<PartialFile*>& files) {
  std::vector<fs::path> paths;
  for (const PartialFile* file : files) {
    if (fsync(file->file_.get()) != 0) return make_errno_status("cannot write {}", file->path_);
    paths.emplace_back(file->path_);
  }
  PublicationLocks locks;
  if (files.size() > 1) REMORA_RETURN_IF_ERROR(locks.lock_targets(paths));
  absl::Status status;
  for (PartialFile* file : files) {
    if (status.ok()) status = file->save_previous_file();
    if (status.ok()) status = file->rename_to_path();
  }
  for (const PartialFile* file : files) {
    if (status.ok()) status = sync_file_and_directory(file->file_, file->path_);
  }
  for (PartialFile* file : files) {
    if (!status.ok()) {
      file->revert_publication();
    } else if (!file->previous_path_.empty()) {
      unlink(file->previous_path_.c_str());
    }
  }
  return status;
}

absl::Status PartialFile::save_previous_file() {
  if (!may_overwrite_) return absl::OkStatus();
  struct stat attributes{};
  if (lstat(path_.c_str(), &attributes) != 0) {
    return errno == ENOENT ? absl::OkStatus() : make_errno_status("cannot replace {}", path_);
  }
  if (!S_ISREG(attributes.st_mode)) {
    return absl::AlreadyExistsError(path_ + " exists and is not a regular file");
  }
  // With a hard link, `path_` exists at all times. Some file systems have none.
  const std::string previous_path = temporary_path_ + ".previous";
  if (link(path_.c_str(), previous_path.c_str()) != 0 &&
      rename(path_.c_str(), previous_path.c_str()) != 0) {
    return make_errno_status("cannot replace {}", path_);
  }
  previous_path_ = previous_path;
  return absl::OkStatus();
}

absl::Status PartialFile::rename_to_path() {
  if (renameat2(AT_FDCWD, temporary_path_.c_str(), AT_FDCWD, path_.c_str(),
                may_overwrite_ ? 0 : RENAME_NOREPLACE) != 0) {
    // NFS lacks RENAME_NOREPLACE. link() also refuses an existing name atomically.
    if (errno != EINVAL || link(temporary_path_.c_str(), path_.c_str()) != 0) {
      return make_errno_status("cannot create {}", path_);
    }
    unlink(temporary_path_.c_str());
  }
  temporary_path_.clear();
  return absl::OkStatus();
}

// If the previous file cannot get its name back, it keeps `previous_path_`.
void PartialFile::revert_publication() {
  if (!previous_path_.empty() && rename(previous_path_.c_str(), path_.c_str()) == 0) {
    unlink(previous_path_.c_str());  // rename() keeps both names if they are links to one file.
  } else if (temporary_path_.empty()) {
    unlink(path_.c_str());
  }
}

}  // namespace remora
