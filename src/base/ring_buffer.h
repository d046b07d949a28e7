#pragma once

#include <algorithm>
#include <utility>
#include <vector>

namespace remora {

// A FIFO queue with random access that, unlike std::deque, allocates only when it grows beyond its
// earlier peak. push_back() invalidates references.
template <class T>
class RingBuffer {
 public:
  T& push_back(T value) {
    if (size_ == slots_.size()) {
      std::ranges::rotate(slots_, slots_.begin() + head_);
      head_ = 0;
      slots_.resize(std::max<size_t>(2 * size_, 8));
    }
    return (*this)[size_++] = std::move(value);
  }

  T pop_front() {
    T value = std::move(front());
    head_ = get_slot(1);
    --size_;
    return value;
  }

  T& operator[](size_t index) { return slots_[get_slot(index)]; }
  const T& operator[](size_t index) const { return slots_[get_slot(index)]; }
  T& front() { return slots_[head_]; }
  T& back() { return (*this)[size_ - 1]; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  size_t get_slot(size_t index) const { return (head_ + index) & (slots_.size() - 1); }

  std::vector<T> slots_;  // The size is a power of two.
  size_t head_ = 0;
  size_t size_ = 0;
};

}  // namespace remora
