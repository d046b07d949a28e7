#include "store/space/segment_table.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace remora::store {
namespace {

// The superblock's segment, the log's current and next one, and the cleaner's destination.
constexpr uint64_t kOverheadSegments = 4;
// Lending leaves this many free, so that cleaning can resume.
constexpr uint64_t kUnlentSegments = kLogReserveSegments + 2;
// In a small store, a checkpoint is expected to add at most the capacity divided by this to the
// map.
constexpr uint64_t kCheckpointCapacityDivisor = 128;
// A victim is the best of this many segments and of the emptiest one.
constexpr size_t kVictimSampleCount = 256;
// Per block, when half of the range of backpressure is used: 160 MB/s.
constexpr Duration kMidpointBackpressureDelay = 25us;
constexpr Duration kMaxBackpressureDelay = 250ms;
// The same for fills: 800 MB/s. Repairs keep 32 MB/s while appends use all that cleaning frees.
constexpr Duration kMidpointFillDelay = 5us;
constexpr Duration kMaxFillDelay = 128us;

// Cleaning slows down sharply above this utilization.
uint64_t compute_max_live_blocks(const Geometry& geometry, uint64_t lent_count) {
  const uint64_t usable_segments =
      geometry.segment_count - kOverheadSegments - kDataReserveSegments - lent_count;
  return usable_segments * geometry.segment_blocks * 15 / 16;
}

// The capacity that remains for appends in flight when the store becomes nearly full.
uint64_t compute_capacity_margin_blocks(const Geometry& geometry, uint64_t replica_count) {
  const uint64_t block_count = geometry.get_block_count();
  return std::min(std::max({24 * kMiB / kBlockBytes, block_count / 200,
                            replica_count * 2 * kMaxTransferBlocks}),
                  block_count / 8);
}

// The reserved segments that remain for them when a thin store's file system becomes full.
uint64_t compute_reserved_margin_segments(const Geometry& geometry, uint64_t replica_count) {
  constexpr uint64_t kBlocksPerReplica = 1536 * kKiB / kBlockBytes;
  const uint64_t segment_count = std::min(
      replica_count * kBlocksPerReplica / geometry.segment_blocks, geometry.segment_count / 16);
  return std::max({segment_count, geometry.get_pool_segments(), uint64_t{2}});
}

uint64_t compute_nearly_full_blocks(const Geometry& geometry, uint64_t replica_count,
                                    uint64_t lent_count) {
  return compute_max_live_blocks(geometry, lent_count) -
         compute_capacity_margin_blocks(geometry, replica_count);
}

}  // namespace

SegmentTable::SegmentTable(const Geometry& geometry, Callback<void()> on_allocation)
    : geometry_(geometry),
      on_allocation_(std::move(on_allocation)),
      nearly_full_blocks_(compute_nearly_full_blocks(geometry, replica_count_, lent_count_)),
      segments_(1),
      free_(0, 0) {}

void SegmentTable::load_segment(SegmentIndex index, uint32_t live_blocks) {
  get_segment(index).live_blocks = live_blocks;
  live_blocks_ += live_blocks;
  mark_checkpointed(index);
}

SegmentIndex SegmentTable::finish_recovery() {
  free_ = FreeSegments(segments_.size(), geometry_.segment_count);
  for (SegmentIndex index = 1; index < segments_.size(); ++index) {
    if (segments_[index].state == State::kFree) free_.add(index, Backing::kUnknown);
  }
  return segments_.size();
}

std::optional<SegmentIndex> SegmentTable::allocate(uint64_t spared_count) {
  static constexpr std::array kWrittenFirst{Backing::kWritten, Backing::kAllocated,
                                            Backing::kUnknown, Backing::kHole};
  static constexpr std::array kWrittenLast{Backing::kAllocated, Backing::kUnknown, Backing::kHole,
                                           Backing::kWritten};
  const std::optional<SegmentIndex> index = free_.take_lowest(
      free_.count_backed(Backing::kWritten) > spared_count || is_growth_blocked() ? kWrittenFirst
                                                                                  : kWrittenLast);
  if (!index) return std::nullopt;
  REMORA_CHECK(get_segment(*index).state == State::kFree);
  hold(*index);
  on_allocation_();
  return index;
}

std::optional<SegmentIndex> SegmentTable::lend_segment() {
  if (lent_count_ >= geometry_.max_lent_segments || free_.count_all() <= kUnlentSegments) {
    return std::nullopt;
  }
  count_lent_segment();
  return allocate();
}

bool SegmentTable::restore_lent_segment(SegmentIndex index) {
  if (lent_count_ >= geometry_.max_lent_segments || !geometry_.is_data_segment(index) ||
      get_segment(index).state != State::kFree) {
    return false;
  }
  count_lent_segment();
  hold(index);
  return true;
}

std::optional<SegmentIndex> SegmentTable::take_surplus_segment() {
  if (is_free_space_below(SpaceLevel::kRecycling)) return std::nullopt;
  if (free_.count_backed(Backing::kUnknown) > 0) return free_.take_highest(Backing::kUnknown);
  // The log and cleaning reuse this many before the next checkpoint frees more.
  if (free_.count_backed(Backing::kWritten) <= 2 * geometry_.get_cleaning_round_segments())
    return std::nullopt;
  return free_.take_highest(Backing::kWritten);
}

void SegmentTable::count_lent_segment() {
  ++lent_count_;
  if (map_deficit_count_ > 0) --map_deficit_count_;
  if (map_reserve_count_ > 0) --map_reserve_count_;
  update_nearly_full_blocks();
}

uint64_t SegmentTable::get_max_live_blocks() const {
  return compute_max_live_blocks(geometry_, lent_count_ + map_reserve_count_);
}

void SegmentTable::update_nearly_full_blocks() {
  const uint64_t map_count = lent_count_ + map_deficit_count_;
  nearly_full_blocks_ = map_count > geometry_.max_lent_segments
                            ? 0
                            : compute_nearly_full_blocks(geometry_, replica_count_, map_count);
}

void SegmentTable::hold(SegmentIndex index) {
  Segment& segment = get_segment(index);
  if (segment.state == State::kCheckpointed) mark_pending(index);
  segment.state = State::kPending;
  ++segment.hold_count;
}

void SegmentTable::release(SegmentIndex index) {
  Segment& segment = segments_[index];
  REMORA_CHECK(segment.hold_count > 0);
  if (--segment.hold_count > 0 || segment.release_generation == generation_) return;
  segment.release_generation = generation_;
  released_.emplace_back(generation_, index);
}

void SegmentTable::mark_cleaned(SegmentIndex index) {
  segments_[index].is_cleaned = true;
  ++cleaned_count_;
  ++round_segment_count_;
}

void SegmentTable::unpin(SegmentIndex index) {
  Segment& segment = segments_[index];
  if (--segment.pin_count == 0 && segment.live_blocks == 0 &&
      segment.state == State::kCheckpointed) {
    mark_pending(index);
    mark_checkpointed(index);
  }
}

void SegmentTable::set_replica_count(uint64_t replica_count) {
  replica_count_ = replica_count;
  update_nearly_full_blocks();
}

uint64_t SegmentTable::get_reservation_target() const {
  if (replica_count_ == 0) return geometry_.get_pool_segments();
  return kMinReservedSegments + compute_reserved_margin_segments(geometry_, replica_count_);
}

uint64_t SegmentTable::count_window_segments() const {
  if (!geometry_.is_thin || replica_count_ < 2) return 0;
  return (compute_reserved_margin_segments(geometry_, replica_count_) - 1) / 2;
}

uint64_t SegmentTable::get_append_window_blocks() const {
  // More than a store receives between two heartbeats, which update an owner's window.
  constexpr uint64_t kUnreportedBlocks = 4 * kGiB / kBlockBytes;
  uint64_t block_count = compute_capacity_margin_blocks(geometry_, replica_count_) +
                         (std::max(get_available_blocks(), kUnreportedBlocks) - kUnreportedBlocks);
  if (geometry_.is_thin) {
    block_count =
        std::min(block_count, compute_reserved_margin_segments(geometry_, replica_count_) *
                                  geometry_.segment_blocks);
  }
  // Backpressure acts within two checkpoint intervals, each 1/64 of a small store.
  if (is_free_space_below(SpaceLevel::kSharedExtentSegment))
    block_count = std::min(block_count, geometry_.get_block_count() / 64);
  // The rest is for batch headers, the ends of segments and the record that exceeds each window.
  return std::max<uint64_t>(block_count * 2 / 3 / std::max<uint64_t>(replica_count_, 1), 1);
}

void SegmentTable::begin_checkpoint() {
  ++generation_;
  round_segment_count_ = 0;
  merging_blocks_ = std::exchange(unmerged_blocks_, 0);
}

void SegmentTable::set_live_blocks(SegmentIndex index, uint32_t live_blocks) {
  Segment& segment = get_segment(index);
  REMORA_CHECK(segment.state != State::kFree);
  const bool was_checkpointed = segment.state == State::kCheckpointed;
  if (was_checkpointed) mark_pending(index);
  live_blocks_ = live_blocks_ - segment.live_blocks + live_blocks;
  segment.live_blocks = live_blocks;
  if (was_checkpointed) mark_checkpointed(index);
}

bool SegmentTable::mark_next_checkpointed() {
  if (released_.empty() || released_.front().first == generation_) return false;
  const auto [generation, index] = released_.front();
  released_.pop_front();
  const Segment& segment = segments_[index];
  if (segment.hold_count == 0 && segment.release_generation == generation) mark_checkpointed(index);
  return true;
}

void SegmentTable::finish_checkpoint() {
  merging_blocks_ = 0;
  // It takes only surplus segments, so that a store that opens without it still accepts writes.
  const uint64_t free_count = get_free_count() + cleaned_count_;
  const uint64_t surplus_count =
      free_count - std::min(free_count, get_level_segments(SpaceLevel::kBackpressure));
  cleaning_reserve_count_ =
      std::clamp(surplus_count, cleaning_reserve_count_, geometry_.get_cleaning_reserve_segments());
}

void SegmentTable::update_map_reserve(int64_t headroom_bytes) {
  if (geometry_.is_thin) return;
  const uint64_t segment_bytes = geometry_.segment_blocks * kBlockBytes;
  const auto checkpoint_bytes = static_cast<int64_t>(
      std::min(geometry_.get_max_checkpoint_bytes(),
               geometry_.get_block_count() * kBlockBytes / kCheckpointCapacityDivisor));
  const auto deficit_bytes =
      static_cast<uint64_t>(checkpoint_bytes - std::min(checkpoint_bytes, headroom_bytes));
  map_deficit_count_ = divide_rounding_up(deficit_bytes, segment_bytes);
  update_nearly_full_blocks();

  // The reserve grows into the range of backpressure, so that guests cannot outpace it. It leaves
  // the live data and the margin for appends in flight, so that overwrites continue.
  const uint64_t usable_count = get_usable_count();
  const uint64_t surplus_count =
      usable_count - std::min(usable_count, get_level_segments(SpaceLevel::kNoFills));
  const uint64_t limit_blocks =
      compute_nearly_full_blocks(geometry_, replica_count_, lent_count_ + map_reserve_count_);
  const uint64_t unused_count =
      (limit_blocks - std::min(limit_blocks, live_blocks_)) / geometry_.segment_blocks;
  map_reserve_count_ = std::min({map_deficit_count_, geometry_.max_lent_segments - lent_count_,
                                 map_reserve_count_ + std::min(surplus_count, unused_count)});
}

bool SegmentTable::needs_checkpoint() const {
  return round_segment_count_ >= geometry_.get_cleaning_round_segments() ||
         get_free_count() <= get_level_segments(SpaceLevel::kBackpressure) || is_file_system_full();
}

uint64_t SegmentTable::get_usable_count() const {
  const uint64_t reserved_count =
      cleaning_reserve_count_ - std::min(cleaning_reserve_count_, cleaned_count_);
  return get_free_count() - std::min(get_free_count(), reserved_count);
}

bool SegmentTable::is_free_space_below(SpaceLevel level) const {
  return get_usable_count() <= get_level_segments(level);
}

double SegmentTable::get_position_between(SpaceLevel high, SpaceLevel low) const {
  const auto high_count = static_cast<double>(get_level_segments(high));
  return (high_count + geometry_.get_cleaning_reserve_segments() -
          (get_free_count() + cleaned_count_)) /
         (high_count - get_level_segments(low));
}

Duration SegmentTable::get_backpressure_delay() const {
  constexpr SpaceLevel kLevel = SpaceLevel::kBackpressure;
  // Waiting frees nothing in a store that is full of live data.
  if (!is_free_space_below(kLevel) || live_blocks_ >= get_max_live_blocks())
    return Duration::zero();
  const uint64_t usable_count = get_usable_count();
  if (usable_count <= kDataReserveSegments + 1) return kMaxBackpressureDelay;
  const double ratio =
      (get_level_segments(kLevel) + 1.0 - usable_count) / (usable_count - kDataReserveSegments - 1);
  return std::chrono::round<Duration>(kMidpointBackpressureDelay * ratio * ratio * ratio);
}

Duration SegmentTable::get_fill_delay() const {
  if (!is_free_space_below(SpaceLevel::kUrgentCleaning)) return Duration::zero();
  if (is_free_space_below(SpaceLevel::kBackpressure)) return kMaxFillDelay;
  const uint64_t usable_count = get_usable_count();
  const double ratio = (get_level_segments(SpaceLevel::kUrgentCleaning) + 1.0 - usable_count) /
                       (usable_count - get_level_segments(SpaceLevel::kBackpressure));
  return std::min(std::chrono::round<Duration>(kMidpointFillDelay * ratio * ratio), kMaxFillDelay);
}

uint64_t SegmentTable::get_level_segments(SpaceLevel level) const {
  return kDataReserveSegments +
         (static_cast<uint64_t>(level) * geometry_.get_checkpoint_interval_segments());
}

bool SegmentTable::has_space_for_catch_up() const {
  return get_live_blocks() < get_max_live_blocks();
}

bool SegmentTable::has_live_blocks(SegmentIndex index) const {
  return index < segments_.size() && segments_[index].live_blocks > 0;
}

std::optional<SegmentIndex> SegmentTable::choose_victim() {
  const uint64_t max_live_blocks = geometry_.segment_blocks * 31 / 32;
  if (checkpointed_.empty() || checkpointed_.begin()->first > max_live_blocks) return std::nullopt;
  SegmentIndex victim = checkpointed_.begin()->second;
  // Recycling reuses the garbage of the fuller segments without moving anything.
  if (geometry_.can_recycle_segments) return victim;
  if (is_free_space_below(SpaceLevel::kNoFills) || is_file_system_full()) return victim;
  for (size_t count = std::min(kVictimSampleCount, segments_.size()); count > 0; --count) {
    last_sampled_index_ = (last_sampled_index_ + 1) % segments_.size();
    const Segment& segment = segments_[last_sampled_index_];
    if (segment.state == State::kCheckpointed && segment.live_blocks <= max_live_blocks &&
        compute_victim_score(segment) > compute_victim_score(segments_[victim])) {
      victim = last_sampled_index_;
    }
  }
  return victim;
}

// The garbage per moved block, weighted by the root of the checkpoints since the last write.
double SegmentTable::compute_victim_score(const Segment& segment) const {
  return std::sqrt(generation_ - segment.release_generation) *
         (geometry_.segment_blocks - segment.live_blocks) / (segment.live_blocks + 1);
}

bool SegmentTable::needs_recycling() const {
  if (!geometry_.can_recycle_segments) return false;
  if (needs_cleaning_in_place()) return true;
  if (geometry_.recycles_early && garbage_blocks_ > live_blocks_ / 4) return true;
  return is_free_space_below(SpaceLevel::kRecycling) && garbage_blocks_ < live_blocks_;
}

std::optional<SegmentIndex> SegmentTable::find_recyclable_segment() const {
  if (needs_cleaning_in_place()) {
    const auto end = checkpointed_.lower_bound({(geometry_.segment_blocks * 31 / 32) + 1, 0});
    if (end == checkpointed_.begin() || std::prev(end) == checkpointed_.begin())
      return std::nullopt;
    return std::prev(end)->second;
  }
  const auto found = checkpointed_.lower_bound({geometry_.segment_blocks / 8, 0});
  if (found == checkpointed_.end() || found->first > geometry_.segment_blocks * 31 / 32)
    return std::nullopt;
  return found->second;
}

SegmentTable::Segment& SegmentTable::get_segment(SegmentIndex index) {
  REMORA_CHECK(geometry_.is_data_segment(index));
  if (index >= segments_.size()) segments_.resize(index + 1);
  return segments_[index];
}

void SegmentTable::mark_checkpointed(SegmentIndex index) {
  Segment& segment = segments_[index];
  if (std::exchange(segment.is_cleaned, false)) --cleaned_count_;
  if (segment.live_blocks == 0 && segment.pin_count == 0) {
    segment.state = State::kFree;
    free_.add(index, Backing::kWritten);
    return;
  }
  segment.state = State::kCheckpointed;
  checkpointed_.emplace(segment.live_blocks, index);
  garbage_blocks_ += geometry_.segment_blocks - segment.live_blocks;
}

void SegmentTable::mark_pending(SegmentIndex index) {
  Segment& segment = segments_[index];
  segment.state = State::kPending;
  checkpointed_.erase({segment.live_blocks, index});
  garbage_blocks_ -= geometry_.segment_blocks - segment.live_blocks;
}

}  // namespace remora::store
