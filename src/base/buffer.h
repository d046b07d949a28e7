#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace remora {

// Reference-counted memory, aligned for O_DIRECT. Copies share the bytes. Freed memory returns to
// a bounded per-thread pool, so the steady state allocates nothing.
// Thread ownership: all copies of a buffer stay on the thread that allocated it.
class Buffer {
 public:
  Buffer() = default;
  // The contents are unspecified: they may be another volume's data.
  explicit Buffer(size_t size_bytes);
  static Buffer copy_from(Bytes bytes);

  // Adds 64 MiB of transparent huge pages to the calling thread's pool, once, in the background.
  // They are much cheaper to pin for O_DIRECT, and need fewer segments in a disk request.
  static void use_huge_pages();

  Buffer(const Buffer& other);
  Buffer(Buffer&& other) noexcept;
  Buffer& operator=(Buffer other) noexcept;
  ~Buffer();

  // Returns a buffer that shares part of this one.
  Buffer slice(size_t offset_bytes, size_t size_bytes) const;

  MutableBytes bytes() const { return bytes_; }
  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }

  struct Allocation;

 private:
  Allocation* allocation_ = nullptr;
  MutableBytes bytes_;
};

}  // namespace remora
