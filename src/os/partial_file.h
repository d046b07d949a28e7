#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "base/bytes.h"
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
  absl::Status write_at(uint64_t offset_bytes, Bytes data);
  // The part beyond the end of the file reads as zeros.
  absl::Status read_at(uint64_t offset_bytes, MutableBytes data) const;
  // Frees the range's space if the file system can, and otherwise needs as much memory.
  absl::Status zero_range(uint64_t offset_bytes, uint64_t length_bytes);
  absl::Status set_size(uint64_t size_bytes);
  // Without `may_overwrite`, also refuses a file that has appeared since create().
  absl::Status publish() { return publish_files({this}); }
  // Publishes all of `files` once all are durable. A failure restores the files that they replaced.
  // Waits for any other publication of several files that shares a path, unless is_interrupted().
  static absl::Status publish_files(const std::vector<PartialFile*>& files);

 private:
  PartialFile() = default;

  absl::Status save_previous_file();
  absl::Status rename_to_path();
  void revert_publication();

  std::string path_;
  bool may_overwrite_ = false;
  std::string temporary_path_;  // Empty unless that file exists.
  std::string previous_path_;   // Of the replaced file, during publish_files().
  FileDescriptor file_;
};

}  // namespace remora
