#pragma once

#include <rocksdb/env.h>

#include <memory>

namespace remora {

// Returns a RocksDB environment that sends table files to the device in small writes, one at a
// time.
//
// Written back at once, each table would hold up the log's commits on the same device for about a
// millisecond. RocksDB's bytes_per_sync does not prevent that: it leaves out a file's last MiB.
std::unique_ptr<rocksdb::Env> create_paced_environment();

}  // namespace remora
