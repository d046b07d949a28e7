#include "metadata/clones.h"

#include <gtest/gtest.h>

#include "metadata/snapshots.h"

namespace remora::metadata {
namespace {

proto::Snapshot add_test_snapshot(proto::VolumeRecord& record, uint64_t sequence) {
  proto::Snapshot snapshot;
  snapshot.set_id(record.snapshots_size() + 1);
  snapshot.set_name(std::to_string(snapshot.id()));
  snapshot.set_sequence(sequence);
  EXPECT_EQ(add_snapshot(record, snapshot, record.epoch()), absl::OkStatus());
  return snapshot;
}

// A snapshot above `committed_sequence` has entered the record during the flatten's swap.
TEST(ClonesTest, FlattenEndKeepsTheAncestorsOfEachExistingSnapshot) {
  for (const uint64_t committed_sequence : {4, 5, 6}) {
    SCOPED_TRACE(committed_sequence);
    proto::VolumeRecord record;
    record.mutable_lineage()->add_ancestors();
    const proto::Snapshot first = add_test_snapshot(record, 4);
    const proto::Snapshot second = add_test_snapshot(record, 5);
    record_flatten_end(record, committed_sequence);
    const proto::Snapshot later =
        add_test_snapshot(record, std::max<uint64_t>(committed_sequence, 5));
    record_flatten_end(record, committed_sequence + 1);

    EXPECT_EQ(get_ancestors(record, first).size(), 1);
    EXPECT_EQ(get_ancestors(record, second).size(), 1);
    EXPECT_EQ(get_ancestors(record, later).size(), 0);
    EXPECT_EQ(get_ancestors(record).size(), 0);
    remove_snapshot(record, first.id(), /*commit_point=*/0);
    EXPECT_NE(find_required_parent(record), nullptr);
    remove_snapshot(record, second.id(), /*commit_point=*/0);
    EXPECT_EQ(find_required_parent(record), nullptr);
  }
}

}  // namespace
}  // namespace remora::metadata
