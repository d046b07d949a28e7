#include "store/log/extent_writer.h"

#include "base/check.h"

namespace remora::store {
namespace {

// In a thin store, an open segment adds at most the inverse of this to a replica.
constexpr uint64_t kMinOwnStreamSegments = 4;

struct PendingWrite {
  ExtentWriter::Addresses addresses;
  Callback<void(const ExtentWriter::Addresses&)> done;
  int extent_count = 0;
};

}  // namespace

void ExtentWriter::write_blocks(ReplicaKey replica_key, const Buffer& data,
                                Callback<void(const Addresses&)> done, std::function<void()> task) {
  const ReplicaKey stream = select_stream(replica_key);
  const uint64_t block_count = data.size() / kBlockBytes;
  const auto write = std::make_shared<PendingWrite>(PendingWrite{.done = std::move(done)});
  write->addresses.reserve(block_count);
  while (write->addresses.size() < block_count) {
    const uint64_t offset = write->addresses.size();
    const Extent extent = allocate_extent(stream, block_count - offset);
    for (uint64_t index = 0; index < extent.block_count; ++index) {
      write->addresses.push_back(extent.address + index);
      segments_.hold(geometry_.get_segment(extent.address));
    }
    if (const auto open = open_extents_.find(stream);
        open != open_extents_.end() && open->second.block_count == 0) {
      segments_.release(geometry_.get_segment(extent.address));
      open_extents_.erase(stream);
    }
    ++write->extent_count;
    device_.write_in_background(extent.address,
                                data.slice(offset * kBlockBytes, extent.block_count * kBlockBytes),
                                std::exchange(task, {}), [write](IoError) {
                                  if (--write->extent_count == 0) write->done(write->addresses);
                                });
  }
}

void ExtentWriter::release_blocks(const Addresses& addresses) {
  for (const Address address : addresses) segments_.release(geometry_.get_segment(address));
  trigger_.note_mutation();
}

uint64_t ExtentWriter::count_contiguous_blocks(std::span<const Address> addresses) const {
  const Address segment_end = geometry_.get_address(geometry_.get_segment(addresses.front()) + 1);
  return std::min<uint64_t>(addresses.size(), segment_end - addresses.front());
}

uint64_t ExtentWriter::count_remaining_blocks(ReplicaKey replica_key) {
  const auto open = open_extents_.find(select_stream(replica_key));
  if (open != open_extents_.end()) return open->second.block_count;
  return segments_.needs_cleaning_in_place() ? recycler_.prepare_extent() : 0;
}

void ExtentWriter::close_segment(ReplicaKey replica_key) {
  const auto open = open_extents_.find(replica_key);
  if (open == open_extents_.end()) return;
  segments_.release(geometry_.get_segment(open->second.address));
  open_extents_.erase(open);
  trigger_.note_reclaimable_space();
}

void ExtentWriter::close_segments_if_space_is_low() {
  while (is_space_low() && !open_extents_.empty() &&
         open_extents_.rbegin()->first != kSharedStream) {
    close_segment(open_extents_.rbegin()->first);
  }
}

bool ExtentWriter::is_replica_small(ReplicaKey replica_key) const {
  return geometry_.is_thin &&
         count_live_blocks_(replica_key) < kMinOwnStreamSegments * geometry_.segment_blocks;
}

void ExtentWriter::close_idle_segments() {
  for (auto open = open_extents_.upper_bound(kSharedStream); open != open_extents_.end();) {
    const ReplicaKey key = open->first;
    if (is_replica_small(key))
      std::exchange(open->second.is_idle, true) ? close_segment(key) : trigger_.note_mutation();
    open = open_extents_.upper_bound(key);
  }
}

bool ExtentWriter::is_space_low() const {
  return segments_.is_growth_blocked() ||
         segments_.is_free_space_below(SpaceLevel::kSharedExtentSegment);
}

ExtentWriter::Extent ExtentWriter::allocate_extent(ReplicaKey stream, uint64_t max_block_count) {
  if (segments_.needs_cleaning_in_place() && !open_extents_.contains(stream)) {
    const uint64_t block_count = std::min(max_block_count, recycler_.prepare_extent());
    REMORA_CHECK(block_count == max_block_count);
    return {recycler_.take_blocks(block_count), block_count};
  }
  Extent& remainder = open_extents_[stream];
  if (remainder.block_count == 0) {
    // These writes are not synced, so a hole serves as well, and is not written twice.
    const SegmentIndex segment = segments_.allocate(segments_.get_reservation_target()).value_or(0);
    REMORA_CHECK(segment != 0);
    remainder = {geometry_.get_address(segment), geometry_.segment_blocks};
  }
  const Extent extent{remainder.address, std::min(max_block_count, remainder.block_count)};
  remainder = {extent.address + extent.block_count, remainder.block_count - extent.block_count};
  return extent;
}

}  // namespace remora::store
