#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <utility>

#include "base/check.h"
#include "base/types.h"

namespace remora {

struct Buffer::Allocation {
  explicit Allocation(size_t size_class)
      : size_class(size_class),
        data(static_cast<std::byte*>(std::aligned_alloc(kBlockBytes, get_capacity_bytes()))) {
    REMORA_CHECK(data != nullptr);
  }
  Allocation(const Allocation&) = delete;
  Allocation& operator=(const Allocation&) = delete;
  ~Allocation() { std::free(data); }

  size_t get_capacity_bytes() const { return kBlockBytes << size_class; }

  size_t size_class;
  std::byte* data;
  size_t reference_count = 0;
  Allocation* next_free = nullptr;
};

namespace {

// Free lists by power-of-two capacity.
class BufferPool {
 public:
  ~BufferPool() {
    for (Buffer::Allocation* head : free_lists_) {
      while (head != nullptr) delete std::exchange(head, head->next_free);
    }
  }

  Buffer::Allocation* acquire_allocation(size_t size_bytes) {
    const size_t size_class = std::bit_width((std::max<size_t>(size_bytes, 1) - 1) / kBlockBytes);
    Buffer::Allocation*& head = free_lists_.at(size_class);
    if (head == nullptr) return new Buffer::Allocation(size_class);
    pooled_bytes_ -= head->get_capacity_bytes();
    return std::exchange(head, head->next_free);
  }

  void release_allocation(Buffer::Allocation* allocation) {
    if (pooled_bytes_ + allocation->get_capacity_bytes() > kMaxPooledBytes) {
      delete allocation;
      return;
    }
    pooled_bytes_ += allocation->get_capacity_bytes();
    allocation->next_free = std::exchange(free_lists_[allocation->size_class], allocation);
  }

 private:
  // Without pooling, AddressSanitizer detects use after release.
  static constexpr size_t kMaxPooledBytes = __has_feature(address_sanitizer) ? 0 : 32 * kMiB;

  std::array<Buffer::Allocation*, 20> free_lists_{};
  size_t pooled_bytes_ = 0;
};

thread_local BufferPool pool;

}  // namespace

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
