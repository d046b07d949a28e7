#include "metadata/volume_records.h"

#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "sim_io/key_value_service.h"

namespace remora::metadata {
namespace {

using ::testing::UnorderedElementsAre;

constexpr VolumeId kVolume(7);

class VolumeRecordsTest : public ::testing::Test {
 protected:
  VolumeRecordsTest() {
    next_.set_id(kVolume.value());
    next_.set_name("db");
    for (const uint64_t id : {1, 2}) {
      proto::Member& member = *next_.add_members();
      member.set_replica_id(id);
      member.set_host(fmt::format("host{}", id));
    }
    commit_next();
  }

  void commit_next() {
    const auto result = etcd_.commit(make_volume_transaction(current_, &next_));
    ASSERT_TRUE(result.ok() && result->is_applied);
    current_ = {next_, result->revision};
  }

  std::vector<std::string> list_keys(const std::string& prefix) const {
    std::vector<std::string> keys;
    for (const KeyValue& entry : etcd_.read_prefix(prefix)) keys.push_back(entry.key);
    return keys;
  }

  sim::Scheduler scheduler_{1};
  sim::KeyValueService etcd_{scheduler_};
  VersionedVolume current_;
  proto::VolumeRecord next_;
};

TEST_F(VolumeRecordsTest, CreationFailsIfTheNameExists) {
  next_.set_id(8);
  EXPECT_FALSE(etcd_.commit(make_volume_transaction({}, &next_))->is_applied);
}

TEST_F(VolumeRecordsTest, SwapFromAnOldRevisionFails) {
  const VersionedVolume stale = current_;
  commit_next();
  EXPECT_FALSE(etcd_.commit(make_volume_transaction(stale, &next_))->is_applied);
}

TEST_F(VolumeRecordsTest, RemovedMemberGetsATombstone) {
  next_.mutable_members()->RemoveLast();
  commit_next();
  EXPECT_THAT(list_keys(kOrderPrefix),
              UnorderedElementsAre(get_tombstone_key("host2", ReplicaId(2))));
}

TEST_F(VolumeRecordsTest, AttachmentKeysFollowAHandover) {
  next_.mutable_attachment()->set_host("host1");
  next_.mutable_successor()->mutable_attachment()->set_host("host2");
  commit_next();
  EXPECT_THAT(list_keys(kOrderPrefix), UnorderedElementsAre(get_attachment_key("host1", kVolume),
                                                            get_attachment_key("host2", kVolume)));
  next_.mutable_attachment()->set_host("host2");
  next_.clear_successor();
  commit_next();
  EXPECT_THAT(list_keys(kOrderPrefix), UnorderedElementsAre(get_attachment_key("host2", kVolume)));
}

TEST_F(VolumeRecordsTest, AttachmentKeyIsRewrittenForANewEpochOnly) {
  const std::string key = get_attachment_key("host1", kVolume);
  next_.mutable_attachment()->set_host("host1");
  commit_next();
  next_.set_last_end(5);
  commit_next();
  EXPECT_LT(etcd_.read(key).revision, current_.revision);
  next_.set_epoch(2);
  commit_next();
  EXPECT_EQ(etcd_.read(key).revision, current_.revision);
  EXPECT_LT(etcd_.read(get_volume_name_key("db")).revision, current_.revision);
}

TEST_F(VolumeRecordsTest, DeletionLeavesOnlyTombstones) {
  next_.mutable_attachment()->set_host("host1");
  commit_next();
  ASSERT_TRUE(etcd_.commit(make_volume_transaction(current_, nullptr))->is_applied);
  EXPECT_THAT(list_keys(kRootPrefix),
              UnorderedElementsAre(get_tombstone_key("host1", ReplicaId(1)),
                                   get_tombstone_key("host2", ReplicaId(2))));
}

}  // namespace
}  // namespace remora::metadata
