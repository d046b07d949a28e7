#include "placement/control/step_pacer.h"

namespace remora::placement {
namespace {

constexpr double kAveragedStepCount = 32;
constexpr size_t kMaxCommandCount =
    (StepPacer::kSlotCount - StepPacer::kReducedSlotCount) / StepPacer::kSlotsPerCommand;

}  // namespace

void StepPacer::reduce_slots() {
  reduction_timer_.start(kReductionPeriod, [this] { notify_if_slot_is_free(); });
}

void StepPacer::record_command() {
  command_expiry_times_.push_back(loop_.get_time() + kReductionPeriod);
  if (command_expiry_times_.size() > kMaxCommandCount) command_expiry_times_.pop_front();
  if (!command_timer_.is_running())
    command_timer_.start(kReductionPeriod, [this] { expire_commands(); });
}

void StepPacer::expire_commands() {
  const Instant now = loop_.get_time();
  std::erase_if(command_expiry_times_, [now](Instant time) { return time <= now; });
  if (!command_expiry_times_.empty())
    command_timer_.start(command_expiry_times_.front() - now, [this] { expire_commands(); });
  notify_if_slot_is_free();
}

bool StepPacer::has_free_slot() const {
  const size_t slot_count = reduction_timer_.is_running()
                                ? kReducedSlotCount
                                : kSlotCount - kSlotsPerCommand * command_expiry_times_.size();
  return !interval_timer_.is_running() && slot_timers_.size() < slot_count;
}

bool StepPacer::request_slot(VolumeId volume, bool is_first, Revision drain_revision) {
  if (has_free_slot()) return true;
  QueueKey& key =
      queue_keys_.try_emplace(volume, QueueKey{.request_index = ++request_count_}).first->second;
  queue_.erase(key);
  key.is_ordinary = !is_first;
  key.drain_revision = is_first ? 0 : drain_revision;
  queue_.emplace(key, volume);
  volumes_by_request_index_.emplace(key.request_index, volume);
  return false;
}

std::optional<VolumeId> StepPacer::take_next_volume() {
  if (queue_.empty() || !has_free_slot()) return std::nullopt;
  const bool is_fair_turn =
      queue_.begin()->first.is_ordinary && ++turn_count_ % kFairTurnInterval == 0;
  const VolumeId volume =
      is_fair_turn ? volumes_by_request_index_.begin()->second : queue_.begin()->second;
  const QueueKey key = queue_keys_.extract(volume).mapped();
  queue_.erase(key);
  volumes_by_request_index_.erase(key.request_index);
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
