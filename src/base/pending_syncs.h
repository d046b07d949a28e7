#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <mutex>

namespace remora {

// Returns the number of this process's threads that are syncing metadata of the file system with
// this `st_dev`, and so making it write its journal. The counter lives as long as the process.
// Thread-safe.
inline std::atomic<int>& get_pending_sync_count(dev_t file_system_id) {
  static std::mutex mutex;
  static auto& counts = *new std::map<dev_t, std::atomic<int>>;
  const std::scoped_lock lock(mutex);
  return counts[file_system_id];
}

}  // namespace remora
