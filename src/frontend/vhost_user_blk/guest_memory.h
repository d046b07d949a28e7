#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
#include "frontend/vhost_user_blk/shared_memory.h"

namespace remora::vhost {

// A guest's physical memory, and the log of the pages that this process changes in it during a
// live migration. Every address is untrusted.
class GuestMemory {
 public:
  static constexpr uint64_t kMaxSizeBytes = 4096 * kGiB;

  explicit GuestMemory(std::shared_ptr<MappingBudget> budget = MappingBudget::create())
      : budget_(std::move(budget)) {}

  // Replaces the regions; `files` has one descriptor for each. An unchanged region keeps its
  // mapping. Invalidates the results of find_user_range(), also if it fails.
  absl::Status set_regions(std::span<const MemoryRegion> regions,
                           std::span<const SharedDescriptor> files);
  absl::Status set_log(SharedDescriptor file, FileRange range);
  void set_logging(bool is_enabled) { is_logging_ = is_enabled; }

  // Returns null unless one region contains the range, which is in the client's address space.
  std::byte* find_user_range(uint64_t user_address, uint64_t size_bytes) const;

  // Each returns false, possibly after copying a part, if the range is not in guest memory or
  // has_failed(). A range may span adjacent regions.
  [[nodiscard]] bool read(uint64_t guest_address, MutableBytes destination) const;
  [[nodiscard]] bool write(uint64_t guest_address, Bytes source);
  // Call it after changing memory that find_user_range() returned.
  void log_write(uint64_t guest_address, uint64_t size_bytes);
  // The same, for a range that find_user_range() accepts.
  void log_user_write(uint64_t user_address, uint64_t size_bytes);
  // Logs a bounded part of all regions as changed. Returns false once the calls since set_log()
  // have logged them all.
  bool log_next_slice();
  bool is_logging() const { return is_logging_; }

  // True once a file was found truncated, or a changed page lay outside the log.
  bool has_failed() const;

 private:
  struct Region {
    MemoryRegion layout;
    std::shared_ptr<SharedMemory> memory;
  };

  // Returns the prefix of the range that lies in one region; empty if there is none.
  MutableBytes find_prefix(uint64_t guest_address, uint64_t size_bytes) const;

  std::shared_ptr<MappingBudget> budget_;
  std::vector<Region> regions_;
  std::unique_ptr<SharedMemory> log_;
  uint64_t next_slice_address_ = 0;
  bool is_logging_ = false;
  bool has_overflowed_log_ = false;
};

}  // namespace remora::vhost
