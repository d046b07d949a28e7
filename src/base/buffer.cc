#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <memory>
#include <optional>
#include <thread>
#include <utility>

#include "base/check.h"
#include "base/types.h"

namespace remora {

struct Buffer::Allocation {
  size_t size_class = 0;
  std::byte* data = nullptr;
  bool is_in_arena = false;
  size_t reference_count = 0;
  Allocation* next_free = nullptr;
};

namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
// Without pooling, AddressSanitizer detects use after release.
constexpr bool kIsPooling = !__has_feature(address_sanitizer);
constexpr size_t kArenaBytes = 64 * kMiB;
constexpr size_t kMaxPooledHeapBytes = kIsPooling ? 32 * kMiB : 0;

std::byte* allocate_memory(size_t alignment_bytes, size_t size_bytes) {
  void* memory = std::aligned_alloc(alignment_bytes, size_bytes);
  REMORA_CHECK(memory != nullptr);
  return static_cast<std::byte*>(memory);
}

// Huge pages that are handed out once, in order. Another thread touches them first, because one
// page fault can take several milliseconds in a virtual machine.
class Arena {
 public:
  Arena() : populating_thread_([this](const std::stop_token& stop) { populate(stop); }) {}

  // Returns null until the pages are populated, and when they are used up.
  std::byte* allocate(size_t size_bytes) {
    // A few requests of the maximum size must not use up the arena.
    if (!is_populated_ || size_bytes > std::min(kHugePageBytes, kArenaBytes - used_bytes_)) {
      return nullptr;
    }
    return memory_.get() + std::exchange(used_bytes_, used_bytes_ + size_bytes);
  }

 private:
  void populate(const std::stop_token& stop) {
    madvise(memory_.get(), kArenaBytes, MADV_HUGEPAGE);  // On failure, the pages are small.
    for (size_t offset = 0; offset < kArenaBytes; offset += kHugePageBytes) {
      if (stop.stop_requested()) return;
      memory_.get()[offset] = {};
    }
    is_populated_ = true;
  }

  std::unique_ptr<std::byte, decltype(&std::free)> memory_{
      allocate_memory(kHugePageBytes, kArenaBytes), std::free};
  size_t used_bytes_ = 0;
  std::atomic<bool> is_populated_ = false;
  std::jthread populating_thread_;
};

// Free lists by power-of-two capacity. The arena's memory is preferred to the heap's, and is not
// freed before the thread ends.
class BufferPool {
 public:
  ~BufferPool() {
    for (const FreeLists& lists : {arena_lists_, heap_lists_}) {
      for (Buffer::Allocation* head : lists) {
        while (head != nullptr) destroy_allocation(pop_allocation(head));
      }
    }
  }

  void create_arena() {
    if (kIsPooling && !arena_) arena_.emplace();
  }

  Buffer::Allocation* acquire_allocation(size_t size_bytes) {
    const size_t size_class = std::bit_width((std::max<size_t>(size_bytes, 1) - 1) / kBlockBytes);
    const size_t capacity_bytes = kBlockBytes << size_class;
    if (arena_lists_.at(size_class) != nullptr) return pop_allocation(arena_lists_[size_class]);
    if (std::byte* data = arena_ ? arena_->allocate(capacity_bytes) : nullptr) {
      return new Buffer::Allocation{size_class, data, /*is_in_arena=*/true};
    }
    if (heap_lists_[size_class] == nullptr) {
      return new Buffer::Allocation{size_class, allocate_memory(kBlockBytes, capacity_bytes)};
    }
    pooled_heap_bytes_ -= capacity_bytes;
    return pop_allocation(heap_lists_[size_class]);
  }

  void release_allocation(Buffer::Allocation* allocation) {
    const size_t heap_bytes = allocation->is_in_arena ? 0 : kBlockBytes << allocation->size_class;
    if (pooled_heap_bytes_ + heap_bytes > kMaxPooledHeapBytes) {
      destroy_allocation(allocation);
      return;
    }
    pooled_heap_bytes_ += heap_bytes;
    FreeLists& lists = allocation->is_in_arena ? arena_lists_ : heap_lists_;
    allocation->next_free = std::exchange(lists[allocation->size_class], allocation);
  }

 private:
  using FreeLists = std::array<Buffer::Allocation*, 20>;

  static Buffer::Allocation* pop_allocation(Buffer::Allocation*& head) {
    return std::exchange(head, head->next_free);
  }

  static void destroy_allocation(Buffer::Allocation* allocation) {
    if (!allocation->is_in_arena) std::free(allocation->data);
    delete allocation;
  }

  FreeLists arena_lists_{};
  FreeLists heap_lists_{};
  size_t pooled_heap_bytes_ = 0;
  std::optional<Arena> arena_;
};

thread_local BufferPool pool;

}  // namespace

void Buffer::use_huge_pages() { pool.create_arena(); }

Buffer::Buffer(size_t size_bytes)
    : allocation_(pool.acquire_allocation(size_bytes)), bytes_(allocation_->data, size_bytes) {
  allocation_->reference_count = 1;
}

Buffer Buffer::copy_from(Bytes bytes) {
  Buffer buffer(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

Buffer::Buffer(const Buffer& other) : allocation_(other.allocation_), bytes_(other.bytes_) {
  if (allocation_ != nullptr) ++allocation_->reference_count;
}

Buffer::Buffer(Buffer&& other) noexcept
    : allocation_(std::exchange(other.allocation_, nullptr)),
      bytes_(std::exchange(other.bytes_, {})) {}

Buffer& Buffer::operator=(Buffer other) noexcept {
  std::swap(allocation_, other.allocation_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

Buffer::~Buffer() {
  if (allocation_ != nullptr && --allocation_->reference_count == 0) {
    pool.release_allocation(allocation_);
  }
}

Buffer Buffer::slice(size_t offset_bytes, size_t size_bytes) const {
  REMORA_CHECK_LE(offset_bytes + size_bytes, bytes_.size());
  Buffer result(*this);
  result.bytes_ = bytes_.subspan(offset_bytes, size_bytes);
  return result;
}

}  // namespace remora
