#include "base/buffer.h"

#include <utility>

#include "base/buffer_pool.h"
#include "base/check.h"

namespace remora {

void Buffer::use_huge_pages() {
  thread_local bool has_added_pages = false;
  if (!std::exchange(has_added_pages, true)) buffer_pool::add_huge_pages();
}

Buffer::Buffer(size_t size_bytes)
    : allocation_(buffer_pool::acquire_allocation(size_bytes)),
      bytes_(allocation_->data, size_bytes) {
  allocation_->reference_count.store(1, std::memory_order_relaxed);
}

Buffer Buffer::copy_from(Bytes bytes) {
  Buffer buffer(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

Buffer::Buffer(const Buffer& other) : allocation_(other.allocation_), bytes_(other.bytes_) {
  if (allocation_ != nullptr) allocation_->reference_count.fetch_add(1, std::memory_order_relaxed);
}

void Buffer::release_reference(Allocation* allocation) {
  // The only reference needs no read-modify-write instruction.
  std::atomic<size_t>& count = allocation->reference_count;
  if (count.load(std::memory_order_acquire) == 1 ||
      count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
    buffer_pool::release_allocation(allocation);
  }
}

Buffer Buffer::slice(size_t offset_bytes, size_t size_bytes) const {
  REMORA_CHECK_LE(offset_bytes + size_bytes, bytes_.size());
  Buffer result(*this);
  result.bytes_ = bytes_.subspan(offset_bytes, size_bytes);
  return result;
}

}  // namespace remora
