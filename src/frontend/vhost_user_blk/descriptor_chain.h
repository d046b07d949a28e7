#pragma once

#include <absl/container/inlined_vector.h>

#include "frontend/vhost_user_blk/guest_memory.h"

namespace remora::vhost {

// Ranges of guest memory that form one sequence of bytes. It holds guest addresses, which are
// checked at each access, so it stays valid when the memory's regions change.
class ScatterList {
 public:
  void append_range(uint64_t guest_address, uint32_t size_bytes);
  uint64_t get_size_bytes() const { return size_bytes_; }

  // Each returns false if the bytes are past the end of the list, or as GuestMemory does.
  [[nodiscard]] bool read(const GuestMemory& memory, uint64_t offset_bytes,
                          MutableBytes destination) const;
  [[nodiscard]] bool write(GuestMemory& memory, uint64_t offset_bytes, Bytes source) const;

 private:
  struct Range {
    uint64_t guest_address;
    uint64_t size_bytes;
  };

  template <class Span, class Copy>
  bool copy_ranges(uint64_t offset_bytes, Span bytes, Copy copy) const;

  // A request of up to 16 KiB, with its header or status, allocates nothing.
  absl::InlinedVector<Range, 6> ranges_;
  uint64_t size_bytes_ = 0;
};

// A private copy of one request's descriptors.
struct DescriptorChain {
  uint16_t head_index = 0;
  uint8_t completed_part_count = 0;  // The leading parts of a mutation that must not run again.
  bool is_recovered = false;         // It was in flight when the ring started.
  ScatterList readable;
  ScatterList writable;
};

// Reads each descriptor once, so a guest that changes them meanwhile cannot defeat the validation.
// `table` is the ring's descriptor table. Fails if the chain violates the virtqueue format, or has
// no writable byte for the status.
absl::Status parse_chain(const GuestMemory& memory, Bytes table, uint16_t head_index,
                         DescriptorChain& chain);

}  // namespace remora::vhost
