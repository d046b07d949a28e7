// The memory behind Buffer: a small cache for each thread, over one pool that all threads share.
//
// Address space is mapped 1 GiB at a time and never unmapped. A background thread returns the pages
// of free allocations beyond kMaxPooledBytes to the kernel. All functions are thread-safe.
#pragma once

#include <atomic>
#include <cstddef>

#include "base/buffer.h"
#include "base/types.h"

namespace remora {

// Has its own cache line, because neighbouring ones are used by other threads.
struct alignas(64) Buffer::Allocation {
  size_t size_class = 0;
  std::byte* data = nullptr;
  bool has_huge_pages = false;
  std::atomic<size_t> reference_count = 0;
  Allocation* next_free = nullptr;
};

namespace buffer_pool {

// Without pooling, AddressSanitizer detects use after release.
inline constexpr bool kIsPooling = !__has_feature(address_sanitizer);
// Excludes the huge pages and the threads' caches.
inline constexpr size_t kMaxPooledBytes = 128 * kMiB;

struct Statistics {
  size_t allocation_count = 0;  // Ever created.
  size_t pooled_bytes = 0;      // What kMaxPooledBytes limits.
};

Buffer::Allocation* acquire_allocation(size_t size_bytes);
void release_allocation(Buffer::Allocation* allocation);
// Adds 64 MiB of huge pages in the background. They are preferred, and never returned.
void add_huge_pages();
Statistics get_statistics();

}  // namespace buffer_pool
}  // namespace remora
