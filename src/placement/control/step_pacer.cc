#include "placement/control/step_pacer.h"

namespace remora::placement {

void StepPacer::reduce_slots() {
  reduction_timer_.start(kReductionPeriod, [this] { notify_if_slot_is_free(); });
}

bool StepPacer::request_slot(VolumeId volume) {
  if (has_free_slot()) return true;
  if (queued_volumes_.insert(volume).second) queue_.push_back(volume);
  return false;
}

std::optional<VolumeId> StepPacer::take_next_volume() {
  if (queue_.empty() || !has_free_slot()) return std::nullopt;
  const VolumeId volume = queue_.front();
  queue_.pop_front();
  queued_volumes_.erase(volume);
  return volume;
}

StepPacer::StepId StepPacer::start_step() {
  const StepId step = ++last_step_;
  Timer& timer = slot_timers_.try_emplace(step, loop_).first->second;
  timer.start(kSlotTimeout, [this, step] {
    reduce_slots();
    finish_step(step);
  });
  if (step_interval_ > 0s && !interval_timer_.is_running()) {
    interval_timer_.start(step_interval_, [this] { notify_if_slot_is_free(); });
  }
  return step;
}

void StepPacer::finish_step(StepId step) {
  slot_timers_.erase(step);
  notify_if_slot_is_free();
}

void StepPacer::notify_if_slot_is_free() {
  if (has_free_slot() && !queue_.empty()) on_free_slot_();
}

}  // namespace remora::placement
