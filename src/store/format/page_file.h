#pragma once

#include <absl/status/status.h>

#include <span>

#include "base/buffer.h"

namespace remora {

inline constexpr uint64_t kMaxPageFileBlocks = (1U << 29U) - 1;

// Whole blocks of the page file.
struct PageExtent {
  uint64_t first_block = 0;
  Buffer buffer;
};

// The sparse file of the page log, as the jobs of a map database access it. Every call blocks. Any
// job may read, and only an update may call the others.
class PageFile {
 public:
  virtual ~PageFile() = default;

  // Reads the extents in parallel. Fails with kDataLoss if one lies beyond the end of the file.
  virtual absl::Status read_extents(std::span<const PageExtent> extents) = 0;
  // Waits while the file system is full. The extent is durable before the update's batch is.
  virtual absl::Status write_extent(const PageExtent& extent) = 0;
  // Returns false if the file system has no space for the range.
  virtual bool allocate_blocks(uint64_t first_block, uint64_t block_count) = 0;
  // The content of the range is then unspecified.
  virtual void deallocate_blocks(uint64_t first_block, uint64_t block_count) = 0;
};

}  // namespace remora
