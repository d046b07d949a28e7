#pragma once

#include "base/slot_pool.h"
#include "io/block_device.h"

namespace remora {

// Guest requests that were split into parts. A request completes with its last part.
class GuestRequests {
 public:
  using Id = uint32_t;

  // The request starts with one part, which keeps it open while the caller adds the others.
  Id start_request(BlockDevice::Completion done) { return requests_.insert({std::move(done)}); }
  size_t get_count() const { return requests_.size(); }
  void add_part(Id id) { ++requests_[id].part_count; }

  void finish_part(Id id, IoError error) {
    Request& request = requests_[id];
    if (error != IoError::kNone) request.error = error;
    if (--request.part_count > 0) return;
    Request finished = requests_.remove(id);
    finished.done(finished.error);
  }

 private:
  struct Request {
    BlockDevice::Completion done;
    uint32_t part_count = 1;
    IoError error = IoError::kNone;
  };

  SlotPool<Request> requests_;
};

// Returns the size of the first part of a byte range, such that the part lies in one chunk and in
// at most kMaxTransferBlocks blocks.
constexpr uint64_t get_transfer_bytes(uint64_t offset_bytes, uint64_t size_bytes) {
  return std::min({size_bytes, kMaxTransferBlocks * kBlockBytes - offset_bytes % kBlockBytes,
                   kChunkBytes - offset_bytes % kChunkBytes});
}

}  // namespace remora
