#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <utility>

#include "base/check.h"
#include "base/types.h"

namespace remora {

struct Buffer::Allocation {
  size_t get_capacity_bytes() const { return kBlockBytes << size_class; }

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

// Free lists by power-of-two capacity. New memory comes from the arena until that is used up, and
// then from the heap. Only heap memory is freed before the thread ends.
class BufferPool {
 public:
  ~BufferPool() {
    for (Buffer::Allocation* head : free_lists_) {
      while (head != nullptr) destroy_allocation(std::exchange(head, head->next_free));
    }
    std::free(arena_);
  }

  void create_arena() {
    if (!kIsPooling || arena_ != nullptr) return;
    arena_ = allocate_memory(kHugePageBytes, kArenaBytes);
    madvise(arena_, kArenaBytes, MADV_HUGEPAGE);  // On failure, the arena has small pages.
    unused_arena_ = {arena_, kArenaBytes};
  }

  Buffer::Allocation* acquire_allocation(size_t size_bytes) {
    const size_t size_class = std::bit_width((std::max<size_t>(size_bytes, 1) - 1) / kBlockBytes);
    Buffer::Allocation*& head = free_lists_.at(size_class);
    if (head == nullptr) return create_allocation(size_class);
    if (!head->is_in_arena) pooled_heap_bytes_ -= head->get_capacity_bytes();
    return std::exchange(head, head->next_free);
  }

  void release_allocation(Buffer::Allocation* allocation) {
    if (!allocation->is_in_arena) {
      if (pooled_heap_bytes_ + allocation->get_capacity_bytes() > kMaxPooledHeapBytes) {
        destroy_allocation(allocation);
        return;
      }
      pooled_heap_bytes_ += allocation->get_capacity_bytes();
    }
    allocation->next_free = std::exchange(free_lists_[allocation->size_class], allocation);
  }

 private:
  Buffer::Allocation* create_allocation(size_t size_class) {
    auto* allocation = new Buffer::Allocation{.size_class = size_class};
    const size_t capacity_bytes = allocation->get_capacity_bytes();
    // A few requests of the maximum size must not use up the arena.
    allocation->is_in_arena = capacity_bytes <= std::min(kHugePageBytes, unused_arena_.size());
    if (allocation->is_in_arena) {
      allocation->data = unused_arena_.data();
      unused_arena_ = unused_arena_.subspan(capacity_bytes);
    } else {
      allocation->data = allocate_memory(kBlockBytes, capacity_bytes);
    }
    return allocation;
  }

  static void destroy_allocation(Buffer::Allocation* allocation) {
    if (!allocation->is_in_arena) std::free(allocation->data);
    delete allocation;
  }

  std::array<Buffer::Allocation*, 20> free_lists_{};
  size_t pooled_heap_bytes_ = 0;
  std::byte* arena_ = nullptr;
  MutableBytes unused_arena_;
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
