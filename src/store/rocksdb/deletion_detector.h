#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/priority_mutex.h"

namespace remora {

// In the directory of a map database.
inline constexpr const char* kPageFileName = "pages";

// Detects that another process has deleted a file without which a map database does not open again:
// CURRENT, a manifest, a table or the page file. Holds one descriptor for each. Thread-safe.
class DeletionDetector {
 public:
  DeletionDetector() = default;
  DeletionDetector(const DeletionDetector&) = delete;
  DeletionDetector& operator=(const DeletionDetector&) = delete;
  ~DeletionDetector() { untrack_all_files(); }

  // `path` is an entry of the database's directory, and is ignored if the database opens without
  // it. The entry "." must be tracked too. Returns false, and sets errno, if open() fails. These
  // three may block.
  bool track_file(const std::filesystem::path& path);
  // Must precede the database's own deletion or replacement of `path`.
  void untrack_file(const std::filesystem::path& path);
  void untrack_all_files();

  // Returns the name of a tracked file that has no link. Does not block, and makes one system call
  // unless the directory has changed.
  std::optional<std::string> find_deleted_file();

 private:
  PriorityMutex mutex_;                     // Never held during a call that may block.
  std::map<std::string, int> descriptors_;  // By file name.
  // Of the last scan of `descriptors_`, which found no deleted file.
  absl::Time scan_time_ = absl::InfinitePast();
  absl::Time scanned_change_time_;  // The directory's ctime.
};

}  // namespace remora
