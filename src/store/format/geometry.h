// The division of a data file into segments, and the thresholds that follow from its size.
#pragma once

#include <algorithm>

#include "base/types.h"
#include "store/format/store_options.h"

namespace remora::store {

// A block of the data file. Segment zero holds no batches or data, so zero means "no data".
using Address = StrongInteger<struct AddressTag>;
using SegmentIndex = uint32_t;
// Names a replica inside one store. Never zero and never reused.
using ReplicaKey = uint32_t;

// Cleaning leaves this many free segments to log records without data.
inline constexpr uint64_t kLogReserveSegments = 2;
// New data leaves this many free segments to cleaning and to log records without data.
inline constexpr uint64_t kDataReserveSegments = 6;
// If a thin store's file cannot grow, an append with data requires this many reserved segments.
inline constexpr uint64_t kMinReservedSegments = kLogReserveSegments + 1;

struct Geometry {
  uint64_t segment_blocks = 0;
  uint64_t segment_count = 0;
  uint64_t checkpoint_interval_blocks = 0;
  uint64_t max_delta_work = 0;  // See DeltaBudget.
  bool is_thin = true;
  bool can_recycle_segments = true;
  bool recycles_early = false;
  bool discards_free_segments = false;
  uint64_t max_lent_segments = 0;  // See SegmentTable::lend_segment().

  Address get_address(SegmentIndex segment, uint64_t offset_blocks = 0) const {
    return Address((segment * segment_blocks) + offset_blocks);
  }
  SegmentIndex get_segment(Address address) const { return address.value() / segment_blocks; }
  uint64_t get_offset(Address address) const { return address.value() % segment_blocks; }
  uint64_t get_block_count() const { return segment_count * segment_blocks; }
  uint64_t get_checkpoint_interval_segments() const {
    return divide_rounding_up(checkpoint_interval_blocks, segment_blocks);
  }
  // A checkpoint starts once this many segments were cleaned. Relocations are not replayed, so a
  // large store, whose checkpoints are expensive, merges more of them at once.
  uint64_t get_cleaning_round_segments() const {
    const uint64_t interval_segments = get_checkpoint_interval_segments();
    return std::clamp(segment_count / 512, interval_segments, 4 * interval_segments);
  }
  // The free segments that new data leaves to such rounds: one being merged, one being cleaned,
  // and a margin above SpaceLevel::kBackpressure. Zero in a small store.
  uint64_t get_cleaning_reserve_segments() const {
    return 3 * (get_cleaning_round_segments() - get_checkpoint_interval_segments());
  }
  // How many written free segments a thin store keeps for its log.
  uint64_t get_pool_segments() const {
    return std::min(divide_rounding_up(24 * kMiB / kBlockBytes, segment_blocks),
                    segment_count / 16);
  }
  // The most that one checkpoint appends to the page log. Each unit of work, and each of as many
  // moves, may change another page.
  uint64_t get_max_checkpoint_bytes() const { return 2 * max_delta_work * kKiB; }
  bool is_data_segment(uint64_t segment) const { return segment > 0 && segment < segment_count; }
  // True if the range lies inside one segment other than the superblock's.
  bool is_data_extent(Address address, uint64_t block_count) const {
    return is_data_segment(address.value() / segment_blocks) &&
           block_count <= segment_blocks - (address.value() % segment_blocks);
  }
};

// Returns the segment size for formatting a disk.
uint64_t choose_segment_bytes(uint64_t disk_bytes, const StoreOptions& options);

// Fails with kInvalidArgument if the segments are too small or too few.
absl::StatusOr<Geometry> make_geometry(uint64_t disk_bytes, uint64_t segment_bytes,
                                       const StoreOptions& options);

}  // namespace remora::store
