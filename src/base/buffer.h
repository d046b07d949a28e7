#pragma once

#include <cstddef>
#include <utility>

#include "base/bytes.h"

namespace remora {

// Reference-counted memory, aligned for O_DIRECT. Copies share the bytes. Freed memory returns to
// a bounded pool, so the steady state allocates nothing.
// Thread ownership: as for std::shared_ptr, any thread may use and destroy its own copy. The caller
// synchronizes access to the bytes.
class Buffer {
 public:
  Buffer() = default;
  // The contents are unspecified: they may be another volume's data.
  explicit Buffer(size_t size_bytes);
  static Buffer copy_from(Bytes bytes);

  // Adds 64 MiB of transparent huge pages to the pool, once per calling thread, in the background.
  // They are much cheaper to pin for O_DIRECT, and need fewer segments in a disk request.
  static void use_huge_pages();

  Buffer(const Buffer& other);
  Buffer(Buffer&& other) noexcept
      : allocation_(std::exchange(other.allocation_, nullptr)),
        bytes_(std::exchange(other.bytes_, {})) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Buffer() {
    if (allocation_ != nullptr) release_reference(allocation_);
  }

  // Returns a buffer that shares part of this one.
  Buffer slice(size_t offset_bytes, size_t size_bytes) const;

  MutableBytes bytes() const { return bytes_; }
  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }

  struct Allocation;

 private:
  static void release_reference(Allocation* allocation);

  Allocation* allocation_ = nullptr;
  MutableBytes bytes_;
};

}  // namespace remora
