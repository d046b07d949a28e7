#include "os/partial_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/status_macros.h"
#include "os/durable_file.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora {

namespace fs = std::filesystem;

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

absl::Status PartialFile::sync_content() {
  return fsync(file_.get()) == 0 ? absl::OkStatus() : make_errno_status("cannot write {}", path_);
}

// link() refuses an existing name atomically, also on NFS, which lacks RENAME_NOREPLACE.
absl::Status PartialFile::publish() {
  REMORA_RETURN_IF_ERROR(sync_content());
  if ((may_overwrite_ ? rename : link)(temporary_path_.c_str(), path_.c_str()) != 0) {
    return make_errno_status("cannot create {}", path_);
  }
  if (!may_overwrite_) unlink(temporary_path_.c_str());
  temporary_path_.clear();
  return sync_file_and_directory(file_, path_);
}

}  // namespace remora
