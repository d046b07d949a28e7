#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

namespace remora {

// Values addressed by small reusable indexes, which a callback can capture. References stay valid
// until the value is removed. Allocates only when it grows beyond its earlier peak.
template <class T>
class SlotPool {
 public:
  using Slot = uint32_t;

  Slot insert(T value) {
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const Slot slot = free_slots_.back();
    free_slots_.pop_back();
    slots_[slot].emplace(std::move(value));
    return slot;
  }

  T remove(Slot slot) {
    T value = std::move(*slots_[slot]);
    slots_[slot].reset();
    free_slots_.push_back(slot);
    return value;
  }

  T& operator[](Slot slot) { return *slots_[slot]; }
  const T& operator[](Slot slot) const { return *slots_[slot]; }
  size_t size() const { return slots_.size() - free_slots_.size(); }

  std::vector<Slot> list_slots() const {
    std::vector<Slot> result;
    for (Slot slot = 0; slot < slots_.size(); ++slot) {
      if (slots_[slot]) result.push_back(slot);
    }
    return result;
  }

 private:
  std::deque<std::optional<T>> slots_;
  std::vector<Slot> free_slots_;
};

}  // namespace remora
