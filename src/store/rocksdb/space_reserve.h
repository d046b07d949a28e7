#pragma once

#include <cstdint>
#include <mutex>
#include <string>

namespace remora {

// A file without content, whose space lets a map database open on a full file system. An instance
// releases at most half of what the file has, so some remains for each later opening. A failure
// only leaves the reserve smaller. Thread-safe; every call may block.
class SpaceReserve {
 public:
  SpaceReserve(std::string path, uint64_t target_bytes);

  // Grows the file to `target_bytes`, if the file system has the space.
  void replenish_space();
  // Returns a part to the file system, or false if none is left.
  bool release_space();

 private:
  void load_size();

  const std::string path_;
  const uint64_t target_bytes_;
  std::mutex mutex_;
  uint64_t size_bytes_ = 0;
  uint64_t retained_bytes_ = 0;
};

}  // namespace remora
