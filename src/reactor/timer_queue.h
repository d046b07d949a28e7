#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "io/event_loop.h"

namespace remora {

// Callbacks ordered by deadline, then by insertion. Operations take O(log n) time and allocate only
// when the queue grows beyond its previous maximum size.
class TimerQueue {
 public:
  using TimerId = EventLoop::TimerId;

  TimerId add_timer(Instant deadline, Callback<void()> callback);
  // Does nothing if the timer was already removed.
  void cancel_timer(TimerId id);
  std::optional<Instant> get_next_deadline() const;
  // Removes the earliest timer if it is due at `now`. Otherwise returns an empty callback.
  Callback<void()> pop_expired(Instant now);

 private:
  // A TimerId is a slot's generation in the high half and its index in the low half.
  struct Slot {
    Callback<void()> callback;
    uint32_t generation = 1;
    uint32_t heap_index = 0;
  };
  struct HeapEntry {
    Instant deadline;
    uint64_t insertion_number = 0;
    uint32_t slot_index = 0;
    auto operator<=>(const HeapEntry&) const = default;
  };

  Callback<void()> remove_timer(uint32_t slot_index);
  // Stores `entry` in the heap, whose position `heap_index` is vacant.
  void sift_entry(size_t heap_index, HeapEntry entry);
  void store_entry(size_t heap_index, const HeapEntry& entry);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::vector<HeapEntry> heap_;
  uint64_t insertion_count_ = 0;
};

}  // namespace remora
