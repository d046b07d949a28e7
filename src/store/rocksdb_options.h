#pragma once

#include <rocksdb/options.h>

namespace remora {

// Configures RocksDB for the map of a store of `capacity_bytes`. journal/map-at-scale.md has the
// measurements behind the choices.
rocksdb::Options make_rocksdb_options(uint64_t capacity_bytes);

}  // namespace remora
