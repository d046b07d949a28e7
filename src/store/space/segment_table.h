#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "base/callback.h"
#include "store/space/free_segments.h"

namespace remora::store {

// Amounts of free space at which behaviour changes, in checkpoint intervals above the reserves.
// Cleaning a segment and the checkpoint that frees it must both fit between them and the reserves.
enum class SpaceLevel : uint8_t {
  kNoFills = 1,
  kBackpressure = 2,
  kUrgentCleaning = 4,
  kBackgroundCleaning = 7,
  // Above the level at which cleaning keeps a full store, so that the mode does not alternate.
  kSharedExtentSegment = 8,
  // Above kBackgroundCleaning by more than the batch headers that checkpoints have yet to free.
  kRecycling = 10,
};

// Whether the file system has space for the segments that the pool reserves.
enum class GrowthState : uint8_t {
  kUnknown,  // From start-up or the end of kBlocked until the reservation target is reached.
  kUnblocked,
  kBlocked,  // The last reservation failed with ENOSPC.
};

// Decides when a segment may be reused, and accounts for space. Performs no I/O.
//
// Whatever may still add references to a segment to the block map *holds* it: a writer, a tail
// record, the cleaner. A segment is *checkpointed* once a checkpoint that began after its last
// release has finished. Its live block count is then exact and can only fall, and recovery does not
// replay it. A checkpointed segment without live blocks becomes free when no read *pins* it.
//
// Only a checkpoint frees segments, and it needs space for the map. So the *map reserve* withholds
// from all other users the free segments that the map may have to borrow until the next one ends.
class SegmentTable {
 public:
  // `on_allocation` runs inside each allocation.
  SegmentTable(const Geometry& geometry, Callback<void()> on_allocation);

  // Recovery calls load_segment() and hold(), and then this, which declares the others free.
  // Returns the first segment of the unused remainder of the file.
  SegmentIndex finish_recovery();
  void load_segment(SegmentIndex index, uint32_t live_blocks);

  // Returns a held segment, or nothing if none is free. It is a written one if more than
  // `spared_count` of those are free, or if no other is.
  std::optional<SegmentIndex> allocate(uint64_t spared_count = 0);
  // Removes a free segment from the capacity for the rest of this run, so that the caller can
  // deallocate it for the map. It is one of the map reserve, unless that is empty. Returns nothing
  // at `max_lent_segments` or if cleaning needs the rest.
  std::optional<SegmentIndex> lend_segment();
  // The same for a segment with a hole, before finish_recovery(). Returns false unless it is free.
  bool restore_lent_segment(SegmentIndex index);
  // Removes a free segment that may have contents, and that is not among the next to be allocated.
  // The caller returns it to get_free_segments().
  std::optional<SegmentIndex> take_surplus_segment();
  void hold(SegmentIndex index);
  void release(SegmentIndex index);
  // The live blocks of a held segment were relocated, so it is expected to be free once
  // checkpointed.
  void mark_cleaned(SegmentIndex index);
  void pin(SegmentIndex index) { ++get_segment(index).pin_count; }
  void unpin(SegmentIndex index);
  bool is_pinned(SegmentIndex index) const { return segments_[index].pin_count > 0; }

  // Counts blocks as live until a checkpoint has merged them.
  void add_unmerged_blocks(uint64_t block_count) { unmerged_blocks_ += block_count; }
  // Tail records are not live yet, but reduce the available blocks.
  void add_tail_blocks(uint64_t block_count) { tail_blocks_ += block_count; }
  void remove_tail_blocks(uint64_t block_count) { tail_blocks_ -= block_count; }
  // The margins for appends in flight grow with `replica_count`.
  void set_replica_count(uint64_t replica_count);
  // A checkpoint calls these four in order.
  void begin_checkpoint();
  void set_live_blocks(SegmentIndex index, uint32_t live_blocks);
  bool mark_next_checkpointed();  // Returns false if none is left.
  void finish_checkpoint();
  // Follows finish_checkpoint(). `headroom_bytes` is that of MapDatabase. If the map may need more
  // than it can borrow, the store is nearly full. Does nothing in a thin store.
  void update_map_reserve(int64_t headroom_bytes);
  uint64_t get_map_reserve_count() const { return map_reserve_count_; }
  bool is_limited_by_map() const { return has_map_deficit() && is_nearly_full(); }
  bool has_map_deficit() const { return map_deficit_count_ > 0; }
  // True if a cleaning round is complete, or if few are free.
  bool needs_checkpoint() const;

  FreeSegments& get_free_segments() { return free_; }
  // Without the map reserve.
  uint64_t get_free_count() const {
    return free_.count_all() - std::min(free_.count_all(), map_reserve_count_);
  }
  // The free segments whose writes need no space from the file system.
  uint64_t get_reserved_count() const {
    return geometry_.is_thin ? free_.count_reserved() : get_free_count();
  }
  uint64_t get_round_segment_count() const { return round_segment_count_; }
  bool has_cleaned_segments() const { return cleaned_count_ > 0; }
  bool is_free_space_below(SpaceLevel level) const;
  // Maps the free space linearly, so that `high` is 0 and `low` is 1. Counts cleaned segments as
  // free, and the whole cleaning reserve as used.
  double get_position_between(SpaceLevel high, SpaceLevel low) const;
  // The time between the acknowledgements of two data blocks that slows writers down to the speed
  // of cleaning. Zero unless cleaning is far behind.
  Duration get_backpressure_delay() const;
  // The same for fills. It starts at SpaceLevel::kUrgentCleaning, and has its maximum at
  // SpaceLevel::kBackpressure.
  Duration get_fill_delay() const;
  bool has_space_for_data() const { return get_usable_count() > kDataReserveSegments; }
  void set_growth_state(GrowthState state) { growth_state_ = state; }
  bool is_growth_blocked() const { return growth_state_ == GrowthState::kBlocked; }
  bool is_growth_unknown() const { return growth_state_ == GrowthState::kUnknown; }
  // How many free segments a thin store keeps reserved in its file system, even while it is idle.
  uint64_t get_reservation_target() const;
  // The remaining reserved segments are left to appends in flight, to cleaning and to log records
  // without data.
  bool is_file_system_full() const {
    return is_growth_blocked() && free_.count_reserved() < get_reservation_target();
  }
  // On a full file system, the reserved segments that a replica beyond its window leaves to others.
  uint64_t count_window_segments() const;
  uint64_t get_append_window_blocks() const;  // See StoreUsage.
  bool has_space_for_cleaning() const {
    return get_free_count() > kLogReserveSegments &&
           (!is_file_system_full() || free_.count_reserved() > 0);
  }
  // True if cleaning can get no segment as its destination, and uses the garbage of others.
  bool needs_cleaning_in_place() const {
    return geometry_.can_recycle_segments && is_file_system_full() && free_.count_reserved() == 0;
  }
  bool has_live_blocks(SegmentIndex index) const;
  uint64_t get_live_blocks() const { return live_blocks_ + merging_blocks_ + unmerged_blocks_; }
  uint64_t get_available_blocks() const {
    return nearly_full_blocks_ - std::min(get_live_blocks() + tail_blocks_, nearly_full_blocks_);
  }
  bool is_nearly_full() const { return get_available_blocks() == 0; }
  bool has_space_for_catch_up() const;  // See StoreUsage.
  // Blocks of checkpointed segments that are not live.
  uint64_t get_garbage_blocks() const { return garbage_blocks_; }
  // Returns a checkpointed segment whose cleaning is worthwhile. Without recycling it prefers old
  // ones, whose live blocks are less likely to be overwritten soon; see journal/recycling.md.
  std::optional<SegmentIndex> choose_victim();
  // True if cleaning is about to start, and would cost more than writes to scattered blocks, or if
  // it runs in place.
  bool needs_recycling() const;
  // Returns the checkpointed segment with the most garbage, except those that are cheap to clean.
  // For cleaning in place it is the one with the least, and never the next victim, so that blocks
  // only move to fuller segments.
  std::optional<SegmentIndex> find_recyclable_segment() const;
  uint64_t count_garbage_blocks(SegmentIndex index) const {
    return geometry_.segment_blocks - segments_[index].live_blocks;
  }

 private:
  enum class State : uint8_t { kFree, kPending, kCheckpointed };
  struct Segment {
    uint32_t live_blocks = 0;  // At the last checkpoint.
    uint32_t hold_count = 0;
    uint32_t pin_count = 0;
    State state = State::kFree;
    bool is_cleaned = false;
    uint64_t release_generation = 0;
  };

  // Returns the free segments without those of the cleaning reserve.
  uint64_t get_usable_count() const;
  uint64_t get_level_segments(SpaceLevel level) const;
  Segment& get_segment(SegmentIndex index);
  double compute_victim_score(const Segment& segment) const;
  void count_lent_segment();
  uint64_t get_max_live_blocks() const;
  void update_nearly_full_blocks();
  void mark_checkpointed(SegmentIndex index);
  void mark_pending(SegmentIndex index);

  Geometry geometry_;
  Callback<void()> on_allocation_;
  uint64_t replica_count_ = 0;
  uint64_t lent_count_ = 0;
  uint64_t map_deficit_count_ = 0;  // The segments that the map may have to borrow.
  uint64_t map_reserve_count_ = 0;  // Grows to that, as far as cleaning and the live data allow.
  SegmentIndex last_sampled_index_ = 0;
  uint64_t nearly_full_blocks_;
  std::deque<Segment> segments_;  // Grows to the highest segment ever used.
  FreeSegments free_;
  absl::btree_set<std::pair<uint32_t, SegmentIndex>> checkpointed_;  // By live blocks.
  std::deque<std::pair<uint64_t, SegmentIndex>> released_;           // By generation.
  uint64_t generation_ = 1;           // Of the next checkpoint to begin.
  uint64_t cleaned_count_ = 0;        // Segments with `is_cleaned`.
  uint64_t round_segment_count_ = 0;  // Those cleaned since the last checkpoint began.
  uint64_t cleaning_reserve_count_ =
      0;  // Grows to the geometry's. Cleaned segments count toward it.
  GrowthState growth_state_ = geometry_.is_thin ? GrowthState::kUnknown : GrowthState::kUnblocked;
  uint64_t live_blocks_ = 0;
  uint64_t merging_blocks_ = 0;
  uint64_t unmerged_blocks_ = 0;
  uint64_t tail_blocks_ = 0;
  uint64_t garbage_blocks_ = 0;
};

}  // namespace remora::store
