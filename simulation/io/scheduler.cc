#include "simulation/io/scheduler.h"

#include "base/check.h"
#include "simulation/io/process.h"

namespace remora::sim {

void Scheduler::schedule(Duration delay, Callback<void()> callback) {
  add_event(time_ + delay, nullptr, false, std::move(callback));
}

bool Scheduler::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!is_done()) {
    if (!run_next_event(deadline)) {
      time_ = deadline;
      return false;
    }
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

void Scheduler::run_until_idle() {
  while (run_next_event(Duration::max())) {
  }
}

void Scheduler::add_to_trace(uint64_t value) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  trace_hash_ = (std::rotl(trace_hash_, 23) ^ value) * kOddMultiplier;
}

Scheduler::EventId Scheduler::add_event(Duration time, Process* process, bool is_timer,
                                        Callback<void()> callback) {
  if (free_slots_.empty()) {
    REMORA_CHECK_LT(slots_.size(), uint64_t{1} << kSlotBits);
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  const EventId id = ++last_serial_number_ << kSlotBits | index;
  slots_[index] = {id, std::max(time, time_), process, is_timer, std::move(callback)};
  queue_.emplace(slots_[index].time, id);
  return id;
}

Scheduler::Slot* Scheduler::find_slot(EventId id) {
  Slot& slot = slots_[id & ((uint64_t{1} << kSlotBits) - 1)];
  return slot.id == id ? &slot : nullptr;
}

// The callback is returned because its destructor may add events, which invalidates `slot`.
Callback<void()> Scheduler::release_slot(Slot& slot) {
  slot.id = 0;
  slot.process = nullptr;
  free_slots_.push_back(&slot - slots_.data());
  return std::move(slot.callback);
}

void Scheduler::cancel_event(EventId id) {
  if (Slot* slot = find_slot(id)) release_slot(*slot);
}

void Scheduler::cancel_events(const Process& process) {
  std::vector<Callback<void()>> callbacks;
  for (Slot& slot : slots_) {
    if (slot.process == &process) callbacks.push_back(release_slot(slot));
  }
}

void Scheduler::resume_events(std::vector<EventId> ids) {
  std::erase_if(ids, [this](EventId id) { return find_slot(id) == nullptr; });
  // An event loop that wakes up may see new input before it sees its expired timers.
  if (random_.draw_boolean()) {
    std::ranges::sort(ids, {}, [this](EventId id) {
      return std::tuple(find_slot(id)->is_timer, find_slot(id)->time, id);
    });
  }
  resumed_events_.insert(resumed_events_.end(), ids.begin(), ids.end());
}

bool Scheduler::run_next_event(Duration deadline) {
  while (true) {
    QueueEntry entry;
    if (!resumed_events_.empty()) {
      entry = {time_, resumed_events_.front()};
      resumed_events_.pop_front();
    } else if (!queue_.empty() && queue_.top().first <= deadline) {
      entry = queue_.top();
      queue_.pop();
    } else {
      return false;
    }
    Slot* slot = find_slot(entry.second);
    if (slot == nullptr) continue;
    time_ = entry.first;
    if (slot->process != nullptr && slot->process->is_paused()) {
      slot->process->suspended_events_.push_back(slot->id);
      continue;
    }
    ++event_count_;
    add_to_trace(time_.count() ^ slot->id);
    running_process_ = slot->process;
    Callback<void()> callback = release_slot(*slot);
    callback();
    running_process_ = nullptr;
    return true;
  }
}

}  // namespace remora::sim
