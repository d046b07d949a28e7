#include "replication/record/stored_record.h"

#include <gtest/gtest.h>

#include "metadata/generation.h"
#include "store/test_store.h"

namespace remora {
namespace {

class StoredRecordTest : public testing::Test, protected store::TestStore {
 protected:
  StoredRecordTest() : TestStore(1, 1024) {}

  // Stores a write as version 0.4.0 does, without `commit_epoch`.
  void append_write(Replica& replica, Epoch epoch, Sequence sequence) {
    replica.commit(epoch, sequence - 1);
    const RecordHeader header{.epoch = epoch, .sequence = sequence, .block_count = 1};
    ASSERT_EQ(run_operation([&](auto done) {
                ASSERT_EQ(store::append_record(replica, header, done), IoError::kNone);
              }),
              IoError::kNone);
  }
};

TEST_F(StoredRecordTest, WritesOfALaterEpochThanTheStoredRecordAreNotLost) {
  ASSERT_EQ(open(), absl::OkStatus());
  Replica& replica = store->create_replica({ReplicaId(1), VolumeId(1), 1}, Epoch(2));
  proto::VolumeRecord record;
  record.set_epoch(1);
  record.set_opened_epoch(1);
  store_record(replica, record, 1);
  for (const uint64_t sequence : {1, 2, 3}) append_write(replica, Epoch(1), Sequence(sequence));
  record.set_epoch(2);
  record.set_opened_epoch(2);
  proto::EpochEnd& end = *record.add_ends();
  end.set_epoch(1);
  end.set_sequence(1);
  EXPECT_TRUE(has_lost_writes(load_record(replica), replica.get_commit_point(), record));

  end.set_sequence(3);
  replica.commit(Epoch(1), Sequence(3));
  for (const uint64_t sequence : {4, 5}) append_write(replica, Epoch(2), Sequence(sequence));
  ASSERT_EQ(replica.get_commit_point(), Sequence(4));
  EXPECT_FALSE(has_lost_writes(load_record(replica), replica.get_commit_point(), record));
}

proto::VersionedRecord make_copy(uint64_t epoch, uint64_t opened_epoch, uint64_t membership_version,
                                 uint64_t claim_id) {
  proto::VersionedRecord copy;
  proto::VolumeRecord& record = *copy.mutable_record();
  record.mutable_attachment()->set_id(1);
  record.set_epoch(epoch);
  record.set_opened_epoch(opened_epoch);
  record.set_membership_version(membership_version);
  record.set_claim_id(claim_id);
  return copy;
}

TEST(OutdatedRecordTest, OnlyAClaimOfTheSameGenerationMustHaveTheStoredMembership) {
  const proto::VersionedRecord stored = make_copy(1, 1, 5, 7);
  EXPECT_TRUE(is_outdated_record(make_copy(3, 1, 4, 8).record(), stored));
  EXPECT_FALSE(is_outdated_record(make_copy(3, 1, 5, 8).record(), stored));
  EXPECT_FALSE(is_outdated_record(make_copy(1, 1, 4, 7).record(), stored));
  const uint64_t recovered_epoch = metadata::get_first_epoch(1).value() + 1;
  EXPECT_FALSE(is_outdated_record(make_copy(recovered_epoch, 1, 4, 8).record(), stored));
}

TEST(OutdatedRecordTest, ReplicaAcceptsOneClaimOfAnEpoch) {
  const proto::VersionedRecord sealed = merge_records(make_copy(1, 1, 0, 7), make_copy(3, 1, 0, 8));
  for (const proto::VersionedRecord& stored : {sealed, make_copy(3, 3, 0, 8)}) {
    EXPECT_FALSE(is_outdated_record(make_copy(3, 3, 0, 8).record(), stored));
    EXPECT_TRUE(is_outdated_record(make_copy(3, 1, 0, 9).record(), stored));
    EXPECT_TRUE(is_outdated_record(make_copy(3, 3, 0, 9).record(), stored));
  }
}

}  // namespace
}  // namespace remora
