#include "store/scrubber.h"

#include <algorithm>

namespace remora::store {
namespace {

constexpr Duration kPause = 1ms;

}  // namespace

Scrubber::Scrubber(Device& device, const Geometry& geometry, SegmentTable& segments,
                   ReplicaTable& replicas, Checkpointer& checkpointer, Duration period)
    : device_(device),
      geometry_(geometry),
      segments_(segments),
      replicas_(replicas),
      checkpointer_(checkpointer),
      segment_period_(period / geometry.segment_count),
      scan_(device, geometry, replicas),
      timer_(device.get_loop()) {}

void Scrubber::start() {
  timer_.start(segment_period_, [this] { scrub_next_segment(); });
}

void Scrubber::scrub_next_segment() {
  if (device_.is_failed()) return;
  deadline_ = device_.get_loop().get_time() + segment_period_;
  proto::StoreCheckpoint& checkpoint = checkpointer_.get_next_checkpoint();
  const SegmentIndex segment = (checkpoint.scrub_segment() + 1) % geometry_.segment_count;
  checkpoint.set_scrub_segment(segment);
  if (!segments_.has_live_blocks(segment)) {
    start();
    return;
  }
  segments_.pin(segment);
  scan_.start(segment, kPause, [this, segment] { report_damage(segment, scan_.get_blocks()); });
}

void Scrubber::report_damage(SegmentIndex segment, std::span<const LiveBlock> blocks) {
  const auto damaged = std::ranges::find(blocks, true, &LiveBlock::is_damaged);
  if (damaged == blocks.end()) {
    scan_.clear();
    segments_.unpin(segment);
    timer_.start(std::max(deadline_ - device_.get_loop().get_time(), Duration::zero()),
                 [this] { scrub_next_segment(); });
    return;
  }
  replicas_.load_blocks(
      damaged->replica_key, std::span(&damaged->block, 1), [=, this](IoError, ReplicaState* state) {
        if (state != nullptr) state->mark_damaged(damaged->block, damaged->entry);
        timer_.start(Duration::zero(),
                     [=, this] { report_damage(segment, {damaged + 1, blocks.end()}); });
      });
}

}  // namespace remora::store
