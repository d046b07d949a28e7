// A stream's byte queues. Both return their memory to the buffer pool whenever they are empty.
#pragma once

#include <sys/uio.h>

#include <string>

#include "base/buffer.h"
#include "base/ring_buffer.h"
#include "base/types.h"

namespace remora {

size_t count_bytes(std::span<const iovec> vectors);

// Contiguous, so that a handler can parse messages in place.
class InputBuffer {
 public:
  // Returns at least `size_bytes` of space after the contents, to fill before extend_contents().
  MutableBytes reserve_space(size_t size_bytes);
  void extend_contents(size_t size_bytes) { end_offset_ += size_bytes; }
  Bytes get_contents() const { return storage_.bytes().subspan(begin_offset_, get_size_bytes()); }
  // Keeps the bytes valid even if this object is destroyed. Requires a non-empty buffer.
  Buffer share_contents() const { return storage_.slice(begin_offset_, get_size_bytes()); }
  void consume(size_t size_bytes);
  size_t get_size_bytes() const { return end_offset_ - begin_offset_; }

 private:
  Buffer storage_;
  size_t begin_offset_ = 0;
  size_t end_offset_ = 0;
};

// Segmented, so that a long queue is never copied to grow or shrink.
class OutputQueue {
 public:
  // The most that a segment of copied bytes holds.
  static constexpr size_t kSegmentBytes = 64 * kKiB;

  void append(Bytes bytes);
  // Keeps a reference to a buffer of at least a block, and copies a smaller one.
  void append_buffer(const Buffer& buffer);
  // Leaves `other` empty.
  void append_queue(OutputQueue& other);
  // Returns a prefix of the first segment. Requires a non-empty queue.
  Bytes get_first_bytes(size_t max_bytes) const;
  // Describes the first segments in a prefix of `vectors`, and returns that prefix. Those bytes
  // keep their addresses until they are consumed.
  std::span<iovec> gather_segments(std::span<iovec> vectors, size_t max_bytes = SIZE_MAX) const;
  void consume(size_t size_bytes);
  // Consumes everything, and returns a copy.
  std::string extract_contents();
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Segment {
    Buffer storage;
    Bytes bytes;
  };

  RingBuffer<Segment> segments_;
  Buffer storage_;           // For copied bytes.
  MutableBytes free_space_;  // The end of `storage_`.
  size_t size_bytes_ = 0;
};

}  // namespace remora
