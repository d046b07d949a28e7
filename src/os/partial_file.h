#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>

#include "os/file_descriptor.h"

namespace remora {

// An output file that gets its name only when it is complete and durable. Until then it is
// `remora-partial-XXXXXX` in the same directory, which destruction deletes.
class PartialFile {
 public:
  // Fails with kAlreadyExists if `path` exists, unless it is a regular file and `may_overwrite`.
  static absl::StatusOr<std::unique_ptr<PartialFile>> create(const std::filesystem::path& path,
                                                             bool may_overwrite);

  PartialFile(const PartialFile&) = delete;
  PartialFile& operator=(const PartialFile&) = delete;
  ~PartialFile();

  // Absolute.
  const std::string& get_temporary_path() const { return temporary_path_; }
  absl::Status write(std::string_view content);
  // Without `may_overwrite`, also refuses a file that has appeared since create().
  absl::Status publish();

 private:
  PartialFile() = default;

  std::string path_;
  bool may_overwrite_ = false;
  std::string temporary_path_;  // Empty unless that file exists.
  FileDescriptor file_;
};

}  // namespace remora
