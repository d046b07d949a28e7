#include "store/contract/snapshot_set.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

SnapshotSet merge_sets(SnapshotSet first, const SnapshotSet& second) {
  first.merge_set(second);
  return first;
}

// Returns every set over the sequences 1 to 3.
std::vector<SnapshotSet> list_small_sets() {
  std::vector<SnapshotSet> sets;
  for (uint64_t bits = 0; bits < 32; ++bits) {
    std::vector<Sequence> sequences;
    for (uint64_t index = 0; index < 3; ++index) {
      if (((bits >> index) & 1U) != 0) sequences.emplace_back(index + 1);
    }
    sets.emplace_back(sequences, Sequence(bits / 8));
  }
  return sets;
}

TEST(SnapshotSetTest, MergeIsCommutativeAssociativeAndIdempotent) {
  const std::vector<SnapshotSet> sets = list_small_sets();
  for (const SnapshotSet& first : sets) {
    ASSERT_EQ(merge_sets(first, first), first);
    for (const SnapshotSet& second : sets) {
      ASSERT_EQ(merge_sets(first, second), merge_sets(second, first));
      for (const SnapshotSet& third : sets) {
        ASSERT_EQ(merge_sets(merge_sets(first, second), third),
                  merge_sets(first, merge_sets(second, third)));
      }
    }
  }
}

TEST(SnapshotSetTest, DeletionWinsAndUndecidedSnapshotsStay) {
  SnapshotSet set({Sequence(9), Sequence(3), Sequence(6), Sequence(3), Sequence()}, Sequence());
  set.merge_set({{Sequence(3)}, Sequence(6)});
  set.add_snapshot(Sequence(6));
  EXPECT_EQ(set, SnapshotSet({Sequence(3), Sequence(9)}, Sequence(6)));
  EXPECT_TRUE(set.is_deleted(Sequence(6)));
  EXPECT_FALSE(set.is_deleted(Sequence(7)));
}

TEST(SnapshotSetTest, IntervalIncludesItsSnapshot) {
  const SnapshotSet set({Sequence(3)}, Sequence());
  EXPECT_EQ(set.get_interval_end(Sequence(3)), Sequence(3));
  EXPECT_EQ(set.get_interval_end(Sequence(4)), kEndOfStream);
  EXPECT_TRUE(set.retains_version(Sequence(3), Sequence(4)));
  EXPECT_FALSE(set.retains_version(Sequence(2), Sequence(3)));
}

}  // namespace
}  // namespace remora
