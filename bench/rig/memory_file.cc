#include "bench/rig/memory_file.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"
#include "base/types.h"

namespace remora::bench {
namespace {

constexpr uint64_t kExtentBytes = ExtentPool::kExtentBytes;

}  // namespace

ExtentPool::ExtentPool(uint64_t size_bytes) {
  void* address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REMORA_CHECK(address != MAP_FAILED);
  madvise(address, size_bytes, MADV_HUGEPAGE);
  REMORA_CHECK_EQ(madvise(address, size_bytes, MADV_POPULATE_WRITE), 0);
  mapping_ = {static_cast<char*>(address), size_bytes};
  for (uint64_t index = size_bytes / kExtentBytes; index > 0; --index) {
    free_extent(&mapping_[(index - 1) * kExtentBytes]);
  }
}

ExtentPool::~ExtentPool() { munmap(mapping_.data(), mapping_.size()); }

char* ExtentPool::allocate_extent() {
  if (free_extents_.empty()) return nullptr;
  char* extent = free_extents_.back();
  free_extents_.pop_back();
  std::memset(extent, 0, kExtentBytes);
  return extent;
}

void MemoryFile::set_size(uint64_t size_bytes) {
  const uint64_t extent_count = divide_rounding_up(size_bytes, kExtentBytes);
  for (; extents_.size() > extent_count; extents_.pop_back()) {
    if (extents_.back() != nullptr) pool_.free_extent(extents_.back());
  }
  extents_.resize(extent_count);
  const uint64_t tail_bytes = size_bytes % kExtentBytes;
  if (size_bytes < size_bytes_ && tail_bytes != 0 && extents_.back() != nullptr) {
    std::memset(extents_.back() + tail_bytes, 0, kExtentBytes - tail_bytes);
  }
  size_bytes_ = size_bytes;
}

bool MemoryFile::write_range(uint64_t offset_bytes, std::span<const char> data) {
  set_size(std::max(size_bytes_, offset_bytes + data.size()));
  while (!data.empty()) {
    char*& extent = extents_[offset_bytes / kExtentBytes];
    if (extent == nullptr) extent = pool_.allocate_extent();
    if (extent == nullptr) return false;
    const uint64_t start_bytes = offset_bytes % kExtentBytes;
    const uint64_t length_bytes = std::min(data.size(), kExtentBytes - start_bytes);
    std::memcpy(extent + start_bytes, data.data(), length_bytes);
    data = data.subspan(length_bytes);
    offset_bytes += length_bytes;
  }
  return true;
}

std::vector<iovec> MemoryFile::view_range(uint64_t offset_bytes, uint64_t length_bytes) const {
  static std::array<char, kExtentBytes> zeros = {};
  std::vector<iovec> parts;
  const uint64_t end_bytes = std::min(offset_bytes + length_bytes, size_bytes_);
  for (; offset_bytes < end_bytes; offset_bytes += parts.back().iov_len) {
    char* extent = extents_[offset_bytes / kExtentBytes];
    const uint64_t start_bytes = offset_bytes % kExtentBytes;
    parts.push_back({(extent != nullptr ? extent : zeros.data()) + start_bytes,
                     std::min(end_bytes - offset_bytes, kExtentBytes - start_bytes)});
  }
  return parts;
}

}  // namespace remora::bench
