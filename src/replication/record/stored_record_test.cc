#include "replication/record/stored_record.h"

#include <gtest/gtest.h>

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

// W85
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

}  // namespace
}  // namespace remora
