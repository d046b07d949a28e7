#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>
#include <rocksdb/env.h>
#include <rocksdb/io_status.h>

#include <atomic>
#include <memory>

#include "store/rocksdb/deletion_detector.h"
#include "store/rocksdb/space_reserve.h"

namespace remora {

// Corruption and a missing file become kDataLoss, and a full file system kResourceExhausted.
absl::Status convert_status(const rocksdb::Status& status);

// The files and background threads of one map database, which it outlives. Thread-safe.
//
// It sends table files to the device in small writes, one at a time. Written back at once, each
// table would hold up the log's batches on the same device for about a millisecond. RocksDB's
// bytes_per_sync does not prevent that: it leaves out a file's last MiB.
class RocksDbEnvironment {
 public:
  // Adds as many threads to RocksDB's pools as one database can occupy, so that a database whose
  // device hangs stops no other.
  RocksDbEnvironment(const std::string& directory, uint64_t capacity_bytes);
  RocksDbEnvironment(const RocksDbEnvironment&) = delete;
  RocksDbEnvironment& operator=(const RocksDbEnvironment&) = delete;
  ~RocksDbEnvironment();

  rocksdb::Env& get_env() { return *env_; }
  SpaceReserve& get_reserve() { return reserve_; }
  DeletionDetector& get_deletion_detector() { return deletion_detector_; }
  // For a file that exists before the database opens. The files that it creates are tracked too.
  rocksdb::IOStatus track_file(const std::string& path);
  // While this is set, writes wait for space. RocksDB cannot recover from every failed write.
  void set_waits_for_space(bool waits_for_space) { waits_for_space_ = waits_for_space; }
  bool is_waiting_for_space() const { return waiting_count_ > 0; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  void count_written_bytes(uint64_t size_bytes) { written_bytes_ += size_bytes; }

  // Calls `open_file`, which may create `path`, with a spare inode if it needs one. Tracks the
  // file.
  rocksdb::IOStatus create_file(const std::string& path,
                                absl::FunctionRef<rocksdb::IOStatus()> open_file);
  // `operation` is idempotent.
  rocksdb::IOStatus retry_while_full(absl::FunctionRef<rocksdb::IOStatus()> operation);
  // Tells the disks of the same file system that its journal is being written meanwhile.
  rocksdb::IOStatus run_sync(absl::FunctionRef<rocksdb::IOStatus()> sync);

 private:
  class Directory;
  class File;
  class PacedFileSystem;

  // Waits for a free descriptor, unless the database is being opened or closed.
  rocksdb::IOStatus retry_open(absl::FunctionRef<rocksdb::IOStatus()> open_file);

  SpaceReserve reserve_;
  DeletionDetector deletion_detector_;
  std::atomic<int>& pending_sync_count_;
  std::atomic<bool> waits_for_space_ = false;
  std::atomic<int> waiting_count_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::unique_ptr<rocksdb::Env> env_;
};

}  // namespace remora
