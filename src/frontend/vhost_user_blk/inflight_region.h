// The record of unfinished requests, in memory that the client keeps while the daemon restarts.
#pragma once

#include <array>

#include "frontend/vhost_user_blk/shared_memory.h"

namespace remora::vhost {

// Only this backend interprets the layout, and a daemon reads what an earlier version wrote.
// A zeroed record is valid. SplitRing maintains it.
struct InflightRecord {
  uint16_t format_version;  // 0.
  // The used ring's elements from this index on may still be marked in `is_in_flight`.
  uint16_t cleared_used_index;
  uint8_t is_current;  // A ring has started with this record, so it has all unfinished requests.
  // The guest has added no chain since a reconnection, at which its available index was as below.
  uint8_t may_be_paused;
  uint16_t reconnection_available_index;
  uint64_t log_mark_address;  // The guest address of the ring's log mark while it is set, or zero.
  std::array<uint8_t, 48> padding;
  // By the index of a chain's head: zero, or one more than the chain's completed_part_count.
  std::array<uint8_t, kMaxRingSize> is_in_flight;
};
static_assert(sizeof(InflightRecord) == 1088);

// One InflightRecord for each possible queue.
class InflightRegion {
 public:
  static constexpr FileRange kRange{.size_bytes = kMaxQueueCount * sizeof(InflightRecord)};

  // Returns a sparse file that holds an empty region.
  static absl::StatusOr<SharedDescriptor> create_file();
  static absl::StatusOr<InflightRegion> map_file(SharedDescriptor file, FileRange range);

  InflightRecord& get_record(uint32_t queue_index) const {
    return reinterpret_cast<InflightRecord*>(memory_->get_bytes().data())[queue_index];
  }

 private:
  explicit InflightRegion(std::unique_ptr<SharedMemory> memory) : memory_(std::move(memory)) {}

  std::unique_ptr<SharedMemory> memory_;
};

}  // namespace remora::vhost
