#include "replication/attachment/read_path.h"

#include <algorithm>

#include "base/check.h"

namespace remora {
namespace {

// Converts whole-block extents to the part of them that lies in the byte range.
std::vector<AllocationExtent> clip_extents(Bytes result, uint64_t offset_bytes,
                                           uint64_t size_bytes) {
  std::vector<AllocationExtent> extents;
  uint64_t skipped_bytes = offset_bytes % kBlockBytes;
  while (const auto extent = consume_struct<BlockExtent>(result)) {
    const uint64_t extent_bytes =
        std::min(extent->block_count * kBlockBytes - std::exchange(skipped_bytes, 0), size_bytes);
    extents.push_back({extent_bytes, extent->is_hole != 0});
    size_bytes -= extent_bytes;
  }
  return extents;
}

}  // namespace

void ReadPath::read(uint64_t offset_bytes, const Buffer& destination,
                    BlockDevice::Completion done) {
  add_parts(requests_.start_request(std::move(done)), offset_bytes, destination,
            kMaxTransferBlocks);
}

void ReadPath::add_parts(GuestRequests::Id request, uint64_t offset_bytes,
                         const Buffer& destination, uint64_t max_block_count) {
  for (uint64_t position = 0; position < destination.size();) {
    const uint64_t size_bytes =
        std::min(get_transfer_bytes(offset_bytes + position, destination.size() - position),
                 (max_block_count * kBlockBytes) - ((offset_bytes + position) % kBlockBytes));
    requests_.add_part(request);
    waiting_parts_.push_back(parts_.insert({offset_bytes + position,
                                            size_bytes,
                                            request,
                                            destination.slice(position, size_bytes),
                                            {}}));
    position += size_bytes;
  }
  requests_.finish_part(request, IoError::kNone);
  start_waiting_parts();
}

void ReadPath::get_extents(uint64_t offset_bytes, uint64_t size_bytes,
                           BlockDevice::ExtentsCompletion done) {
  waiting_parts_.push_back(parts_.insert(
      {.offset_bytes = offset_bytes, .size_bytes = size_bytes, .on_extents = std::move(done)}));
  start_waiting_parts();
}

void ReadPath::block_range(uint64_t offset_bytes, uint64_t size_bytes) {
  blocked_ranges_.emplace(offset_bytes, offset_bytes + size_bytes);
}

void ReadPath::unblock_range(uint64_t offset_bytes, uint64_t size_bytes) {
  blocked_ranges_.erase(blocked_ranges_.find({offset_bytes, offset_bytes + size_bytes}));
  for (const Slot slot : std::exchange(blocked_parts_, {})) waiting_parts_.push_back(slot);
  start_waiting_parts();
}

bool ReadPath::is_blocked(uint64_t offset_bytes, uint64_t size_bytes) const {
  return std::ranges::any_of(blocked_ranges_, [&](const auto& range) {
    return range.first < offset_bytes + size_bytes && offset_bytes < range.second;
  });
}

void ReadPath::set_reader(BlockReader* reader) {
  reader_ = reader;
  reader_lifetime_.reset();
  waiting_parts_ = {};
  blocked_parts_.clear();
  started_bytes_ = 0;
  for (const Slot slot : parts_.list_slots()) waiting_parts_.push_back(slot);
  start_waiting_parts();
}

void ReadPath::fail_requests() {
  waiting_parts_ = {};
  blocked_parts_.clear();
  for (const Slot slot : parts_.list_slots()) finish_part(slot, IoError::kNotOwner, {});
}

void ReadPath::start_waiting_parts() {
  while (reader_ != nullptr && !waiting_parts_.empty() && started_bytes_ < kMaxStartedBytes) {
    const Slot slot = waiting_parts_.pop_front();
    is_blocked(parts_[slot]) ? blocked_parts_.push_back(slot) : start_part(slot);
  }
}

void ReadPath::start_part(Slot slot) {
  const Part& part = parts_[slot];
  const ReadQuery query{
      BlockIndex(part.offset_bytes / kBlockBytes),
      divide_rounding_up(part.offset_bytes % kBlockBytes + part.size_bytes, kBlockBytes),
      part.on_extents ? ReadKind::kExtents : ReadKind::kData};
  started_bytes_ += part.get_cost_bytes();
  const bool has_several_blocks = query.kind == ReadKind::kData && query.block_count > 1;
  reader_->read(
      query, reader_lifetime_.guard([this, slot, has_several_blocks](IoError error, Bytes result) {
        REMORA_CHECK_LE(parts_[slot].get_cost_bytes(), started_bytes_);
        started_bytes_ -= parts_[slot].get_cost_bytes();
        // Each member may be damaged in another block.
        if (error == IoError::kDamaged && has_several_blocks) return split_part(slot);
        start_waiting_parts();
        finish_part(slot, error, result);
      }));
}

void ReadPath::split_part(Slot slot) {
  const Part part = parts_.remove(slot);
  add_parts(part.request, part.offset_bytes, part.destination, 1);
}

void ReadPath::finish_part(Slot slot, IoError error, Bytes result) {
  Part part = parts_.remove(slot);
  if (part.on_extents) {
    return part.on_extents(error, clip_extents(result, part.offset_bytes, part.size_bytes));
  }
  if (error == IoError::kNone) {
    copy_bytes(result.subspan(part.offset_bytes % kBlockBytes, part.size_bytes),
               part.destination.data());
  }
  requests_.finish_part(part.request, error);
}

}  // namespace remora
