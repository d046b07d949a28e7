#pragma once

#include <absl/status/statusor.h>
#include <liburing.h>

#include <mutex>

#include "store/format/page_file.h"
#include "store/rocksdb/rocksdb_environment.h"

namespace remora {

// The page file in a map's directory. It bypasses the page cache, and reads many extents through an
// io_uring, so that one thread keeps the device's queue filled.
class DirectPageFile final : public PageFile {
 public:
  DirectPageFile(const std::string& directory, RocksDbEnvironment& environment)
      : path_(directory + "/" + kPageFileName), environment_(environment) {}
  DirectPageFile(const DirectPageFile&) = delete;
  DirectPageFile& operator=(const DirectPageFile&) = delete;
  ~DirectPageFile() override;

  // Creates the file if it does not exist. Fails with kResourceExhausted if there is no space for
  // that. After a failure, so does every read and write.
  absl::Status open_file();
  const std::string& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_; }
  // Makes the preceding writes durable.
  absl::Status sync_writes();

  absl::Status read_extents(std::span<const PageExtent> extents) override;
  absl::Status write_extent(const PageExtent& extent) override;
  bool allocate_blocks(uint64_t first_block, uint64_t block_count) override;
  void deallocate_blocks(uint64_t first_block, uint64_t block_count) override;

 private:
  absl::Status read_extent(const PageExtent& extent) const;
  // Returns the extents that the ring did not read completely.
  std::vector<PageExtent> read_through_ring(std::span<const PageExtent> extents);
  rocksdb::IOStatus make_errno_status(std::string_view operation) const;

  const std::string path_;
  RocksDbEnvironment& environment_;
  int descriptor_ = -1;
  bool has_unsynced_writes_ = false;
  std::mutex ring_mutex_;
  io_uring ring_{};
  bool has_ring_ = false;  // Not on tmpfs, where the ring would wake a worker thread for each copy.
};

}  // namespace remora
