#include "store/background/scrubber.h"

#include <algorithm>

namespace remora::store {
namespace {

constexpr Duration kPause = 1ms;

}  // namespace

Scrubber::Scrubber(Device& device, const Geometry& geometry, SegmentTable& segments,
                   ReplicaTable& replicas, VersionLoader& versions, Checkpointer& checkpointer,
                   CheckpointTrigger& trigger, Duration period)
    : device_(device),
      geometry_(geometry),
      segments_(segments),
      replicas_(replicas),
      versions_(versions),
      checkpointer_(checkpointer),
      trigger_(trigger),
      segment_period_(period / geometry.segment_count),
      scan_({device, geometry, replicas, versions, checkpointer}),
      timer_(device.get_loop()) {}

// With a random phase, runs that are shorter than `segment_period_` keep the mean speed. The
// phase is the previous run's nonce, which is zero in a new store.
void Scrubber::start() {
  const uint64_t nonce = checkpointer_.get_durable_checkpoint().log_nonce();
  schedule_next_segment(segment_period_ - Duration(nonce % (segment_period_.count() + 1)));
}

void Scrubber::schedule_next_segment(Duration delay) {
  timer_.start(delay, [this] { scrub_next_segment(); });
}

void Scrubber::scrub_next_segment() {
  if (device_.is_failed()) return;
  deadline_ = device_.get_loop().get_time() + segment_period_;
  const SegmentIndex segment =
      (checkpointer_.get_next_checkpoint().scrub_segment() + 1) % geometry_.segment_count;
  if (!segments_.has_live_blocks(segment)) return scrub_map(segment);
  segments_.pin(segment);
  scan_.start(
      segment, {kPause}, [this](auto /*blocks*/) { scan_.scan_next_section(); },
      [this, segment] {
        segments_.unpin(segment);
        scrub_map(segment);
      });
}

void Scrubber::scrub_map(SegmentIndex segment, ReplicaKey key, ChunkIndex chunk) {
  if (device_.is_failed()) return;
  const ReplicaTable::States& states = replicas_.get_states();
  for (auto entry = states.lower_bound(key); entry != states.end(); ++entry) {
    ReplicaState& state = *entry->second;
    const auto get_part_start = [&](uint64_t index) {
      return ChunkIndex(state.get_info().chunk_count * index / geometry_.segment_count);
    };
    const ChunkIndex first_chunk =
        std::max(get_part_start(segment), entry->first == key ? chunk : ChunkIndex());
    const ChunkIndex end_chunk = get_part_start(segment + 1);
    if (first_chunk >= end_chunk || state.is_deleted()) continue;
    const ChunkIndex next_chunk = state.get_map().find_written_chunk(first_chunk);
    if (next_chunk >= end_chunk) continue;
    return versions_.verify_chunk(state, next_chunk, [=, this, next_key = entry->first](IoError) {
      timer_.start(kPause, [=, this] { scrub_map(segment, next_key, next_chunk + 1); });
    });
  }
  finish_segment(segment);
}

void Scrubber::finish_segment(SegmentIndex segment) {
  checkpointer_.get_next_checkpoint().set_scrub_segment(segment);
  // An idle store has no other checkpoints. These become rarer, and a crash loses at most a fifth
  // of this run's progress.
  if (++step_count_ > saved_step_count_ + (saved_step_count_ / 4)) {
    saved_step_count_ = step_count_;
    trigger_.request_checkpoint();
  }
  schedule_next_segment(std::max(deadline_ - device_.get_loop().get_time(), Duration::zero()));
}

}  // namespace remora::store
