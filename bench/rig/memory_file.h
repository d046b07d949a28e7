// Sparse files in resident memory. Thread ownership: one thread for a pool and all of its files.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <span>
#include <vector>

namespace remora::bench {

// Allocates and touches all memory at once, because a later page fault would stall the device.
class ExtentPool {
 public:
  static constexpr uint64_t kExtentBytes = 65536;

  explicit ExtentPool(uint64_t size_bytes);
  ExtentPool(const ExtentPool&) = delete;
  ExtentPool& operator=(const ExtentPool&) = delete;
  ~ExtentPool();

  uint64_t get_size_bytes() const { return mapping_.size(); }
  uint64_t get_free_bytes() const { return free_extents_.size() * kExtentBytes; }
  // Returns kExtentBytes of zeros, or null if the pool is exhausted.
  char* allocate_extent();
  void free_extent(char* extent) { free_extents_.push_back(extent); }

 private:
  std::span<char> mapping_;
  std::vector<char*> free_extents_;
};

class MemoryFile {
 public:
  explicit MemoryFile(ExtentPool& pool) : pool_(pool) {}
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() { set_size(0); }

  uint64_t get_size_bytes() const { return size_bytes_; }
  // Added bytes read as zeros.
  void set_size(uint64_t size_bytes);
  // Extends the file as needed. Returns false, after a partial write, if the pool is exhausted.
  [[nodiscard]] bool write_range(uint64_t offset_bytes, std::span<const char> data);
  // Omits the part beyond the end of the file. The result is valid until the file changes.
  std::vector<iovec> view_range(uint64_t offset_bytes, uint64_t length_bytes) const;

 private:
  ExtentPool& pool_;
  std::vector<char*> extents_;  // Null for a hole.
  uint64_t size_bytes_ = 0;
};

}  // namespace remora::bench
