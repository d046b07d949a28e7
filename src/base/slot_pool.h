#pragma once

#include <cstdint>
#include <memory>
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

  Slot insert(const T& value) { return insert(T(value)); }
  Slot insert(T&& value) {
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.push_back(std::make_unique<std::optional<T>>());
    }
    const Slot slot = free_slots_.back();
    free_slots_.pop_back();
    slots_[slot]->emplace(std::move(value));
    return slot;
  }

  T remove(Slot slot) {
    T value = std::move((*this)[slot]);
    erase(slot);
    return value;
  }

  void erase(Slot slot) {
    slots_[slot]->reset();
    free_slots_.push_back(slot);
  }

  T& operator[](Slot slot) { return **slots_[slot]; }
  const T& operator[](Slot slot) const { return **slots_[slot]; }
  size_t size() const { return slots_.size() - free_slots_.size(); }

  std::vector<Slot> list_slots() const {
    std::vector<Slot> result;
    for (Slot slot = 0; slot < slots_.size(); ++slot) {
      if (slots_[slot]->has_value()) result.push_back(slot);
    }
    return result;
  }

 private:
  std::vector<std::unique_ptr<std::optional<T>>> slots_;
  std::vector<Slot> free_slots_;
};

}  // namespace remora
