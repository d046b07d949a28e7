// The production store: its map database is RocksDB, on threads of its own.
#pragma once

#include <functional>
#include <string>

#include "store/log_store.h"

namespace remora {

// Runs a callback on the event loop's thread. Called from other threads.
using PostFunction = std::function<void(Callback<void()>)>;

class FileMapDatabase : public MapDatabase {
 public:
  // Takes the ownership of `descriptor`.
  using DiskFactory = absl::FunctionRef<absl::StatusOr<std::unique_ptr<Disk>>(
      int descriptor, const std::string& path, uint64_t size_bytes)>;

  // Creates the disk through which the event loop reads the page file. Runs on the event loop's
  // thread, before open_store().
  virtual absl::Status open_page_disk(DiskFactory create_disk) = 0;
};

// Opens or creates the database of a store of `capacity_bytes` in `directory`, and blocks
// meanwhile. Fails with kDataLoss if the database is corrupt. On a full file system the database
// may be read-only, and its store then fails to open with kResourceExhausted.
// A `map_cache_bytes` below the default also lowers the least size of the block cache, and the size
// of the map at which lookups use several threads.
absl::StatusOr<std::unique_ptr<FileMapDatabase>> open_rocksdb_map_database(
    const std::string& directory, uint64_t capacity_bytes, PostFunction post,
    uint64_t map_cache_bytes = kMinDefaultMapCacheBytes);

// The database is not open. Its store then opens empty.
absl::Status destroy_rocksdb_map_database(const std::string& directory);

}  // namespace remora
