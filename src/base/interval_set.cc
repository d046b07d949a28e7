#include "base/interval_set.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace remora {

template <class T>
IntervalSet<T>::IntervalSet(T begin, T end) {
  add(begin, end);
}

template <class T>
void IntervalSet<T>::add(T begin, T end) {
  if (begin >= end) return;
  if (empty() || intervals_.back().end < begin) {
    intervals_.push_back({begin, end});
    return;
  }
  if (intervals_.back().begin <= begin) {
    intervals_.back().end = std::max(intervals_.back().end, end);
    return;
  }
  // [first, last) are the intervals that overlap or adjoin the new one.
  const auto first = std::ranges::lower_bound(intervals_, begin, {}, &Interval::end);
  const auto last = std::ranges::upper_bound(intervals_, end, {}, &Interval::begin);
  if (first == last) {
    intervals_.insert(first, {begin, end});
    return;
  }
  *first = {std::min(begin, first->begin), std::max(end, std::prev(last)->end)};
  intervals_.erase(std::next(first), last);
}

template <class T>
void IntervalSet<T>::add(const IntervalSet& other) {
  IntervalSet result;
  auto right = other.intervals_.cbegin();
  for (const Interval& left : intervals_) {
    for (; right != other.intervals_.cend() && right->begin < left.begin; ++right) {
      result.add(right->begin, right->end);
    }
    result.add(left.begin, left.end);
  }
  for (; right != other.intervals_.cend(); ++right) result.add(right->begin, right->end);
  *this = std::move(result);
}

template <class T>
void IntervalSet<T>::remove(T begin, T end) {
  if (begin >= end) return;
  // [first, last) are the intervals that overlap the removed one.
  const auto first = std::ranges::upper_bound(intervals_, begin, {}, &Interval::end);
  const auto last = std::ranges::lower_bound(intervals_, end, {}, &Interval::begin);
  if (first == last) return;
  const Interval prefix{first->begin, begin};
  const Interval suffix{end, std::prev(last)->end};
  auto position = intervals_.erase(first, last);
  if (suffix.begin < suffix.end) position = intervals_.insert(position, suffix);
  if (prefix.begin < prefix.end) intervals_.insert(position, prefix);
}

template <class T>
void IntervalSet<T>::remove(const IntervalSet& other) {
  IntervalSet result;
  for (auto [begin, end] : intervals_) {
    auto removed = std::ranges::upper_bound(other.intervals_, begin, {}, &Interval::end);
    for (; removed != other.intervals_.end() && removed->begin < end; ++removed) {
      result.add(begin, removed->begin);
      begin = removed->end;
    }
    result.add(begin, end);
  }
  *this = std::move(result);
}

template <class T>
void IntervalSet<T>::intersect(const IntervalSet& other) {
  IntervalSet result;
  auto left = intervals_.cbegin();
  auto right = other.intervals_.cbegin();
  while (left != intervals_.cend() && right != other.intervals_.cend()) {
    result.add(std::max(left->begin, right->begin), std::min(left->end, right->end));
    ++(left->end < right->end ? left : right);
  }
  *this = std::move(result);
}

template <class T>
bool IntervalSet<T>::contains(T value) const {
  return find_first_missing(value) > value;
}

template <class T>
bool IntervalSet<T>::contains(T begin, T end) const {
  return find_first_missing(begin) >= end;
}

template <class T>
T IntervalSet<T>::find_first_missing(T from) const {
  const auto interval = std::ranges::upper_bound(intervals_, from, {}, &Interval::end);
  return interval != intervals_.end() && interval->begin <= from ? interval->end : from;
}

template <class T>
T IntervalSet<T>::find_last_missing(T from) const {
  const auto interval = std::ranges::upper_bound(intervals_, from, {}, &Interval::end);
  if (interval == intervals_.end() || interval->begin > from) return from;
  return interval->begin == T() ? T() : interval->begin - 1;
}

template <class T>
uint64_t IntervalSet<T>::count_values() const {
  uint64_t value_count = 0;
  for (const Interval& interval : intervals_) value_count += interval.end - interval.begin;
  return value_count;
}

template class IntervalSet<Sequence>;
template class IntervalSet<ChunkIndex>;
template class IntervalSet<BlockIndex>;

}  // namespace remora
