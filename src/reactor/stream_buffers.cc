#include "reactor/stream_buffers.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"

namespace remora {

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
  while (!bytes.empty()) {
    const size_t offset_in_segment = end_offset_ % kSegmentBytes;
    if (offset_in_segment == 0) segments_.emplace_back(kSegmentBytes);
    const size_t size_bytes = std::min(bytes.size(), kSegmentBytes - offset_in_segment);
    std::memcpy(segments_.back().data() + offset_in_segment, bytes.data(), size_bytes);
    end_offset_ += size_bytes;
    bytes = bytes.subspan(size_bytes);
  }
}

std::span<iovec> OutputQueue::gather_segments(std::span<iovec> vectors) const {
  vectors = vectors.first(std::min(vectors.size(), segments_.size()));
  for (size_t index = 0; index < vectors.size(); ++index) {
    const size_t begin_offset = index == 0 ? begin_offset_ : 0;
    const size_t end_offset = std::min(kSegmentBytes, end_offset_ - (index * kSegmentBytes));
    vectors[index] = {segments_[index].data() + begin_offset, end_offset - begin_offset};
  }
  return vectors;
}

void OutputQueue::consume(size_t size_bytes) {
  REMORA_CHECK_LE(size_bytes, get_size_bytes());
  begin_offset_ += size_bytes;
  if (begin_offset_ == end_offset_) {
    segments_.clear();
    begin_offset_ = end_offset_ = 0;
    return;
  }
  const size_t segment_count = begin_offset_ / kSegmentBytes;
  segments_.erase(segments_.begin(), segments_.begin() + static_cast<ptrdiff_t>(segment_count));
  begin_offset_ -= segment_count * kSegmentBytes;
  end_offset_ -= segment_count * kSegmentBytes;
}

}  // namespace remora
