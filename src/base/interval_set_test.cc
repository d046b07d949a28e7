#include "base/interval_set.h"

#include <gtest/gtest.h>

#include <bit>
#include <limits>

namespace remora {
namespace {

// The tests enumerate every subset of [0, kValueCount), with a bit mask as the reference.
constexpr uint64_t kValueCount = 8;
constexpr uint64_t kMaskCount = 1U << kValueCount;

uint64_t make_range_mask(uint64_t begin, uint64_t end) {
  return begin < end ? (1U << end) - (1U << begin) : 0;
}

SequenceSet make_set(uint64_t mask) {
  SequenceSet set;
  for (uint64_t value = 0; value < kValueCount; ++value) {
    if ((mask >> value & 1) != 0) set.add(Sequence(value), Sequence(value + 1));
  }
  return set;
}

// Also checks that the intervals are non-empty, sorted and not adjacent.
uint64_t get_mask(const SequenceSet& set) {
  uint64_t mask = 0;
  for (const auto& [begin, end] : set.intervals()) {
    EXPECT_LT(begin, end);
    EXPECT_EQ(mask << 1 >> begin.value(), 0);
    mask |= make_range_mask(begin.value(), end.value());
  }
  return mask;
}

TEST(IntervalSetTest, RangeOperationsMatchBitMask) {
  for (uint64_t mask = 0; mask < kMaskCount; ++mask) {
    for (Sequence begin; begin.value() <= kValueCount; ++begin) {
      for (Sequence end; end.value() <= kValueCount; ++end) {
        const uint64_t range = make_range_mask(begin.value(), end.value());
        SequenceSet added = make_set(mask);
        added.add(begin, end);
        ASSERT_EQ(get_mask(added), mask | range);
        SequenceSet removed = make_set(mask);
        removed.remove(begin, end);
        ASSERT_EQ(get_mask(removed), mask & ~range);
        ASSERT_EQ(make_set(mask).contains(begin, end), (mask & range) == range);
        ASSERT_EQ(get_mask(SequenceSet(begin, end)), range);
      }
    }
  }
}

TEST(IntervalSetTest, SetOperationsMatchBitMask) {
  for (uint64_t left = 0; left < kMaskCount; ++left) {
    for (uint64_t right = 0; right < kMaskCount; ++right) {
      SequenceSet added = make_set(left);
      SequenceSet removed = added;
      SequenceSet intersected = added;
      added.add(make_set(right));
      removed.remove(make_set(right));
      intersected.intersect(make_set(right));
      ASSERT_EQ(get_mask(added), left | right);
      ASSERT_EQ(get_mask(removed), left & ~right);
      ASSERT_EQ(get_mask(intersected), left & right);
    }
  }
}

TEST(IntervalSetTest, QueriesMatchBitMask) {
  for (uint64_t mask = 0; mask < kMaskCount; ++mask) {
    const SequenceSet set = make_set(mask);
    ASSERT_EQ(set.count_values(), std::popcount(mask));
    for (uint64_t value = 0; value <= kValueCount; ++value) {
      uint64_t last_missing = value;
      while (last_missing > 0 && (mask >> last_missing & 1) != 0) --last_missing;
      ASSERT_EQ(set.contains(Sequence(value)), (mask >> value & 1) != 0);
      ASSERT_EQ(set.find_first_missing(Sequence(value)).value(),
                value + std::countr_one(mask >> value));
      ASSERT_EQ(set.find_last_missing(Sequence(value)).value(), last_missing);
    }
  }
}

TEST(IntervalSetTest, AcceptsItselfAsOperand) {
  constexpr uint64_t kMask = 0b10110101;
  SequenceSet set = make_set(kMask);
  set.add(set);
  set.intersect(set);
  EXPECT_EQ(get_mask(set), kMask);
  set.remove(set);
  EXPECT_TRUE(set.empty());
}

TEST(IntervalSetTest, SupportsMaximumBound) {
  const Sequence maximum(std::numeric_limits<uint64_t>::max());
  const SequenceSet set(Sequence(5), maximum);
  EXPECT_TRUE(set.contains(maximum - 1));
  EXPECT_FALSE(set.contains(maximum));
}

}  // namespace
}  // namespace remora
