#include "reactor/timer_queue.h"

#include <limits>

namespace remora {

TimerQueue::TimerId TimerQueue::add_timer(Instant deadline, Callback<void()> callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].callback = std::move(callback);
  heap_.emplace_back();
  sift_entry(heap_.size() - 1, {deadline, insertion_count_++, slot_index});
  return (TimerId{slots_[slot_index].generation} << 32) | slot_index;
}

void TimerQueue::cancel_timer(TimerId id) {
  const auto slot_index = static_cast<uint32_t>(id);
  if (slots_.at(slot_index).generation == id >> 32) remove_timer(slot_index);
}

std::optional<Instant> TimerQueue::get_next_deadline() const {
  if (heap_.empty()) return std::nullopt;
  return heap_.front().deadline;
}

Callback<void()> TimerQueue::pop_expired(Instant now) {
  if (heap_.empty() || heap_.front().deadline > now) return {};
  return remove_timer(heap_.front().slot_index);
}

// Returns the callback, because destroying its captures may reenter this queue.
Callback<void()> TimerQueue::remove_timer(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  const HeapEntry last = heap_.back();
  heap_.pop_back();
  if (slot.heap_index < heap_.size()) sift_entry(slot.heap_index, last);
  slot.generation = (slot.generation % std::numeric_limits<uint32_t>::max()) + 1;  // Skips zero.
  free_slot_indexes_.push_back(slot_index);
  return std::move(slot.callback);
}

void TimerQueue::sift_entry(size_t heap_index, HeapEntry entry) {
  while (heap_index > 0 && entry < heap_[(heap_index - 1) / 2]) {
    const size_t parent_index = (heap_index - 1) / 2;
    store_entry(std::exchange(heap_index, parent_index), heap_[parent_index]);
  }
  while ((2 * heap_index) + 1 < heap_.size()) {
    size_t child_index = (2 * heap_index) + 1;
    if (child_index + 1 < heap_.size() && heap_[child_index + 1] < heap_[child_index]) {
      ++child_index;
    }
    if (entry < heap_[child_index]) break;
    store_entry(std::exchange(heap_index, child_index), heap_[child_index]);
  }
  store_entry(heap_index, entry);
}

void TimerQueue::store_entry(size_t heap_index, const HeapEntry& entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace remora
