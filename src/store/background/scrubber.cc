#include "store/background/scrubber.h"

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
      checkpointer_(checkpointer),
      segment_period_(period / geometry.segment_count),
      scan_({device, geometry, replicas, checkpointer}),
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
  scan_.start(
      segment, {kPause}, [this](auto /*blocks*/) { scan_.scan_next_section(); },
      [this, segment] { finish_segment(segment); });
}

void Scrubber::finish_segment(SegmentIndex segment) {
  segments_.unpin(segment);
  timer_.start(std::max(deadline_ - device_.get_loop().get_time(), Duration::zero()),
               [this] { scrub_next_segment(); });
}

}  // namespace remora::store
