// The production store: its map database is RocksDB, on threads of its own.
#pragma once

#include <functional>
#include <string>

#include "store/log_store.h"

namespace remora {

// Runs a callback on the event loop's thread. Called from other threads.
using PostFunction = std::function<void(Callback<void()>)>;

// Opens or creates the database of a store of `capacity_bytes` in `directory`, and blocks
// meanwhile. Fails with kDataLoss if the database is corrupt. On a full file system the database
// may be read-only, and its store then fails to open with kResourceExhausted.
// A `map_cache_bytes` below the default also lowers the least size of the block cache, and the size
// of the map at which lookups use several threads.
absl::StatusOr<std::unique_ptr<MapDatabase>> open_rocksdb_map_database(
    const std::string& directory, uint64_t capacity_bytes, PostFunction post,
    uint64_t map_cache_bytes = StoreOptions().map_cache_bytes);

// The database is not open. Its store then opens empty.
absl::Status destroy_rocksdb_map_database(const std::string& directory);

}  // namespace remora
