#include "network/stream_buffers.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"

namespace remora {

size_t count_bytes(std::span<const iovec> vectors) {
  size_t size_bytes = 0;
  for (const iovec& vector : vectors) size_bytes += vector.iov_len;
  return size_bytes;
}

MutableBytes InputBuffer::reserve_space(size_t size_bytes) {
  if (storage_.size() - end_offset_ < size_bytes) {
    const size_t content_bytes = get_size_bytes();
    const size_t required_bytes = content_bytes + size_bytes;
    // The headroom makes the cost of moving the contents amortized constant per byte.
    Buffer target = required_bytes + content_bytes <= storage_.size()
                        ? storage_
                        : Buffer(std::bit_ceil(required_bytes + 1));
    if (content_bytes > 0) {
      std::memmove(target.data(), storage_.data() + begin_offset_, content_bytes);
    }
    storage_ = std::move(target);
    begin_offset_ = 0;
    end_offset_ = content_bytes;
  }
  return storage_.bytes().subspan(end_offset_);
}

void InputBuffer::consume(size_t size_bytes) {
  REMORA_CHECK_LE(size_bytes, get_size_bytes());
  begin_offset_ += size_bytes;
  if (begin_offset_ == end_offset_) *this = {};
}

void OutputQueue::append(Bytes bytes) {
  size_bytes_ += bytes.size();
  while (!bytes.empty()) {
    if (free_space_.empty()) {
      storage_ = Buffer(kSegmentBytes);
      free_space_ = storage_.bytes();
    }
    if (segments_.empty() || segments_.back().storage.data() != storage_.data()) {
      segments_.push_back({storage_, free_space_.first(0)});
    }
    const size_t size_bytes = std::min(bytes.size(), free_space_.size());
    std::memcpy(free_space_.data(), bytes.data(), size_bytes);
    Bytes& last = segments_.back().bytes;
    last = {last.data(), last.size() + size_bytes};
    free_space_ = free_space_.subspan(size_bytes);
    bytes = bytes.subspan(size_bytes);
  }
}

void OutputQueue::append_buffer(const Buffer& buffer) {
  if (buffer.size() < kBlockBytes) return append(buffer.bytes());
  size_bytes_ += buffer.size();
  segments_.push_back({buffer, buffer.bytes()});
}

void OutputQueue::append_queue(OutputQueue& other) {
  if (segments_.empty()) std::swap(segments_, other.segments_);
  while (!other.segments_.empty()) segments_.push_back(other.segments_.pop_front());
  size_bytes_ += std::exchange(other.size_bytes_, 0);
  other.consume(0);  // Releases its storage.
}

Bytes OutputQueue::get_first_bytes(size_t max_bytes) const {
  const Bytes bytes = segments_[0].bytes;
  return bytes.first(std::min(bytes.size(), max_bytes));
}

std::span<iovec> OutputQueue::gather_segments(std::span<iovec> vectors, size_t max_bytes) const {
  size_t count = 0;
  for (; count < std::min(vectors.size(), segments_.size()) && max_bytes > 0; ++count) {
    const Bytes bytes = segments_[count].bytes;
    vectors[count] = {const_cast<std::byte*>(bytes.data()), std::min(bytes.size(), max_bytes)};
    max_bytes -= vectors[count].iov_len;
  }
  return vectors.first(count);
}

void OutputQueue::consume(size_t size_bytes) {
  REMORA_CHECK_LE(size_bytes, size_bytes_);
  size_bytes_ -= size_bytes;
  while (size_bytes > 0) {
    Bytes& first = segments_.front().bytes;
    const size_t consumed_bytes = std::min(size_bytes, first.size());
    first = first.subspan(consumed_bytes);
    size_bytes -= consumed_bytes;
    if (first.empty()) segments_.pop_front();
  }
  if (size_bytes_ > 0) return;
  storage_ = {};
  free_space_ = {};
}

std::string OutputQueue::extract_contents() {
  std::string contents;
  for (iovec vector{}; !gather_segments({&vector, 1}).empty(); consume(vector.iov_len)) {
    contents.append(static_cast<const char*>(vector.iov_base), vector.iov_len);
  }
  return contents;
}

}  // namespace remora
