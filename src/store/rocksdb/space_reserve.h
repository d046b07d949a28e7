#pragma once

#include <cstdint>
#include <mutex>
#include <string>

namespace remora {

// Files without content, whose space and inodes let a map database open and continue on a full file
// system. An instance releases at most half of the space, so some remains for each later opening. A
// failure only leaves the reserve smaller. Thread-safe; every call may block.
class SpaceReserve {
 public:
  SpaceReserve(std::string path, uint64_t target_bytes);

  // Grows the file toward `target_bytes` and creates the spare files, as far as that is possible.
  void replenish_space();
  // Also grows the file beyond `target_bytes`, to keep a segment that the store deallocates for the
  // map from other writers.
  void absorb_free_space();
  // Returns a part to the file system, or false if none is left.
  bool release_space();
  uint64_t get_releasable_bytes();
  // Renames an empty spare file to `path`. Does nothing if none is left, or if `path` exists.
  void take_spare_file(const std::string& path);

 private:
  void load_size();
  void grow_file(uint64_t limit_bytes);
  std::string get_spare_path(int index) const { return path_ + "-" + std::to_string(index); }

  const std::string path_;
  const uint64_t target_bytes_;
  std::mutex mutex_;
  uint64_t size_bytes_ = 0;
  uint64_t retained_bytes_ = 0;
  int spare_file_count_ = 0;  // The spare files below this index are known to exist.
};

}  // namespace remora
