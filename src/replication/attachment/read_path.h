#pragma once

#include <set>

#include "base/ring_buffer.h"
#include "replication/attachment/guest_requests.h"
#include "replication/owner/block_reader.h"

namespace remora {

// A guest's reads. They outlive any one epoch: they wait while there is no reader, and start again
// when the reader changes.
class ReadPath {
 public:
  // Further parts wait, because all that are at the reader may complete in one iteration.
  static constexpr uint64_t kMaxStartedBytes = kMiB;

  void read(uint64_t offset_bytes, const Buffer& destination, BlockDevice::Completion done);
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, BlockDevice::ExtentsCompletion done);

  // No part that overlaps the range starts between these two calls. Ranges may repeat.
  void block_range(uint64_t offset_bytes, uint64_t size_bytes);
  void unblock_range(uint64_t offset_bytes, uint64_t size_bytes);
  bool is_blocked(uint64_t offset_bytes, uint64_t size_bytes) const;
  // `reader` may be null, and must be replaced before it is destroyed or drops its reads.
  void set_reader(BlockReader* reader);
  bool has_reader() const { return reader_ != nullptr; }
  bool has_requests() const { return parts_.size() != 0; }
  // Fails every request with kNotOwner. There must be no reader.
  void fail_requests();

 private:
  struct Part {
    uint64_t offset_bytes = 0;
    uint64_t size_bytes = 0;
    GuestRequests::Id request = 0;
    Buffer destination;
    BlockDevice::ExtentsCompletion on_extents;  // If set, the part is a whole extents request.

    uint64_t get_cost_bytes() const { return std::max(destination.size(), kBlockBytes); }
  };
  using Slot = SlotPool<Part>::Slot;

  // Replaces one part of `request` with those that cover the range.
  void add_parts(GuestRequests::Id request, uint64_t offset_bytes, const Buffer& destination,
                 uint64_t max_block_count);
  bool is_blocked(const Part& part) const { return is_blocked(part.offset_bytes, part.size_bytes); }
  void split_part(Slot slot);
  void start_waiting_parts();
  void start_part(Slot slot);
  void finish_part(Slot slot, IoError error, Bytes result);

  BlockReader* reader_ = nullptr;
  GuestRequests requests_;
  SlotPool<Part> parts_;
  RingBuffer<Slot> waiting_parts_;
  std::vector<Slot> blocked_parts_;
  std::multiset<std::pair<uint64_t, uint64_t>> blocked_ranges_;  // Begin and end, in bytes.
  uint64_t started_bytes_ = 0;
  Lifetime reader_lifetime_;
};

}  // namespace remora
