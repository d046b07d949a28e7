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
    if (segments_.empty() || segments_.back().end_offset == segments_.back().storage.size()) {
      segments_.push_back({Buffer(kSegmentBytes)});
    }
    Segment& last = segments_.back();
    const size_t size_bytes = std::min(bytes.size(), last.storage.size() - last.end_offset);
    std::memcpy(last.storage.data() + last.end_offset, bytes.data(), size_bytes);
    last.end_offset += size_bytes;
    bytes = bytes.subspan(size_bytes);
  }
}

void OutputQueue::append_buffer(const Buffer& buffer) {
  if (buffer.size() < kSegmentBytes) return append(buffer.bytes());
  size_bytes_ += buffer.size();
  for (size_t offset = 0; offset < buffer.size(); offset += kSegmentBytes) {
    const size_t size_bytes = std::min(kSegmentBytes, buffer.size() - offset);
    segments_.push_back({buffer.slice(offset, size_bytes), 0, size_bytes});
  }
}

std::span<iovec> OutputQueue::gather_segments(std::span<iovec> vectors) const {
  vectors = vectors.first(std::min(vectors.size(), segments_.size()));
  for (size_t index = 0; index < vectors.size(); ++index) {
    const auto& [storage, begin_offset, end_offset] = segments_[index];
    vectors[index] = {storage.data() + begin_offset, end_offset - begin_offset};
  }
  return vectors;
}

void OutputQueue::consume(size_t size_bytes) {
  REMORA_CHECK_LE(size_bytes, size_bytes_);
  size_bytes_ -= size_bytes;
  while (size_bytes > 0) {
    Segment& first = segments_.front();
    const size_t consumed_bytes = std::min(size_bytes, first.end_offset - first.begin_offset);
    first.begin_offset += consumed_bytes;
    size_bytes -= consumed_bytes;
    if (first.begin_offset == first.end_offset) segments_.pop_front();
  }
}

std::string OutputQueue::extract_contents() {
  std::string contents;
  for (iovec vector{}; !gather_segments({&vector, 1}).empty(); consume(vector.iov_len)) {
    contents.append(static_cast<const char*>(vector.iov_base), vector.iov_len);
  }
  return contents;
}

}  // namespace remora
