#include "metadata/dependents.h"

#include <gtest/gtest.h>

#include "metadata/generation.h"

namespace remora::metadata {
namespace {

TEST(DependentsTest, DigestHasTheSameSizeForAnyNumberOfClonesAndEndsAtZero) {
  proto::VolumeRecord parent;
  parent.add_snapshots()->set_id(7);
  std::vector<proto::VolumeRecord> clones(5000);
  DependentIndex index;
  uint64_t id = 1;
  for (proto::VolumeRecord& clone : clones) {
    clone.set_id(id *= 0x9e3779b97f4a7c15);
    clone.mutable_lineage()->add_ancestors()->set_snapshot_id(8);
    clone.mutable_lineage()->add_ancestors()->set_snapshot_id(7);
    index.add_volume(clone);
  }
  index.update_digests(parent);
  const size_t size_bytes = parent.ByteSizeLong();
  for (const proto::VolumeRecord& clone : clones) {
    ASSERT_TRUE(has_dependents(parent));
    ASSERT_EQ(parent.ByteSizeLong(), size_bytes);
    index.remove_volume(clone);
    ASSERT_FALSE(index.has_current_digests(parent));
    index.update_digests(parent);
  }
  EXPECT_FALSE(has_dependents(parent));
}

TEST(DependentsTest, TombstoneMustHaveCheckedTheStoredVersion) {
  const auto make_record = [](uint64_t generation, uint64_t version) {
    proto::VolumeRecord record;
    record.set_epoch(get_first_epoch(generation).value());
    record.set_snapshots_version(version);
    record.add_snapshots()->set_dependents_digest(1);
    return record;
  };
  const auto is_refused = [&](const proto::VolumeRecord& deleted) {
    proto::Tombstone tombstone;
    *tombstone.mutable_dependents_check() = make_dependents_check(deleted);
    return has_unchecked_dependents(make_record(1, 5), tombstone);
  };
  EXPECT_TRUE(is_refused(make_record(1, 4)));
  EXPECT_TRUE(is_refused(make_record(0, 6)));
  EXPECT_FALSE(is_refused(make_record(1, 5)));
  EXPECT_FALSE(is_refused(make_record(2, 4)));
  proto::VolumeRecord unproven = make_record(2, 4);
  unproven.mutable_missing_proof()->set_source_epoch(get_first_epoch(1).value());
  EXPECT_TRUE(is_refused(unproven));

  proto::Tombstone tombstone;
  EXPECT_TRUE(has_unchecked_dependents(make_record(0, 1), tombstone));
  EXPECT_FALSE(has_unchecked_dependents({}, tombstone));
  tombstone.mutable_last_record();
  EXPECT_FALSE(has_unchecked_dependents(make_record(0, 1), tombstone));
}

}  // namespace
}  // namespace remora::metadata
