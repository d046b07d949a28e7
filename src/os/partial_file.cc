#include "os/partial_file.h"

#include <fcntl.h>
#include <fmt/core.h>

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

// link() refuses an existing name atomically, also on NFS, which lacks RENAME_NOREPLACE.
absl::Status PartialFile::publish() {
  if (fsync(file_.get()) != 0) return make_errno_status("cannot write {}", path_);
  if ((may_overwrite_ ? rename : link)(temporary_path_.c_str(), path_.c_str()) != 0) {
    return make_errno_status("cannot create {}", path_);
  }
  if (!may_overwrite_) unlink(temporary_path_.c_str());
  temporary_path_.clear();
  return sync_file_and_directory(file_, path_);
}

}  // namespace remora
