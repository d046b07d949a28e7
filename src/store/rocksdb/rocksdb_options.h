#pragma once

#include <rocksdb/options.h>

#include "store/format/store_options.h"

namespace remora {

// Of one database at a time, beside one flush.
inline constexpr int kMaxCompactionCount = 3;

// Configures RocksDB for the map of a store of `capacity_bytes`. journal/map-at-scale.md has the
// measurements behind the choices.
rocksdb::Options make_rocksdb_options(uint64_t capacity_bytes,
                                      uint64_t map_cache_bytes = kMinDefaultMapCacheBytes);

}  // namespace remora
