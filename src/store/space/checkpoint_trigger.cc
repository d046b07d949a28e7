#include "store/space/checkpoint_trigger.h"

namespace remora::store {

void CheckpointTrigger::resume() {
  is_paused_ = false;
  start_if_due();
}

void CheckpointTrigger::start_timer(Duration delay) {
  requested_delay_ = delay;
  timer_.start(delay, [this] {
    is_due_ = true;
    start_if_due();
  });
}

void CheckpointTrigger::start_if_due() {
  if (!is_due_ || is_paused_) return;
  timer_.cancel();
  requested_delay_ = Duration::max();
  work_blocks_ = 0;
  is_due_ = false;
  is_paused_ = true;
  start_checkpoint_();
}

}  // namespace remora::store
