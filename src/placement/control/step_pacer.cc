#include "placement/control/step_pacer.h"

namespace remora::placement {
namespace {

constexpr double kAveragedStepCount = 32;

}  // namespace

void StepPacer::reduce_slots() {
  reduction_timer_.start(kReductionPeriod, [this] { notify_if_slot_is_free(); });
}

bool StepPacer::request_slot(VolumeId volume, bool is_first) {
  if (has_free_slot()) return true;
  QueueKey& key = queue_keys_.try_emplace(volume, true, ++request_count_).first->second;
  queue_.erase(key);
  key.first = !is_first;
  queue_.emplace(key, volume);
  return false;
}

std::optional<VolumeId> StepPacer::take_next_volume() {
  if (queue_.empty() || !has_free_slot()) return std::nullopt;
  const VolumeId volume = queue_.extract(queue_.begin()).mapped();
  queue_keys_.erase(volume);
  return volume;
}

StepPacer::StepId StepPacer::start_step() {
  const StepId step = ++last_step_;
  Timer& timer = slot_timers_.try_emplace(step, loop_).first->second;
  timer.start(kSlotTimeout, [this, step] { release_slot(step, /*has_timed_out=*/true); });
  if (step_interval_ > 0s && !interval_timer_.is_running()) {
    interval_timer_.start(step_interval_, [this] { notify_if_slot_is_free(); });
  }
  return step;
}

void StepPacer::finish_step(StepId step) { release_slot(step, /*has_timed_out=*/false); }

void StepPacer::release_slot(StepId step, bool has_timed_out) {
  if (slot_timers_.erase(step) == 0) return;
  timeout_share_ += ((has_timed_out ? 1 : 0) - timeout_share_) / kAveragedStepCount;
  if (has_timed_out && timeout_share_ >= kMaxTimeoutShare) reduce_slots();
  notify_if_slot_is_free();
}

void StepPacer::notify_if_slot_is_free() {
  if (has_free_slot() && !queue_.empty()) on_free_slot_();
}

}  // namespace remora::placement
