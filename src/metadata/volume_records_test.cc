#include "metadata/volume_records.h"

#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "simulation/io/key_value_service.h"

namespace remora::metadata {
namespace {

using ::testing::UnorderedElementsAre;

constexpr VolumeId kVolume(7);

class VolumeRecordsTest : public ::testing::Test {
 protected:
  VolumeRecordsTest() {
    next.set_id(kVolume.value());
    next.set_name("db");
    for (const uint64_t id : {1, 2}) {
      proto::Member& member = *next.add_members();
      member.set_replica_id(id);
      member.set_host(fmt::format("host{}", id));
    }
    store_next_record();
  }

  void store_next_record() {
    const auto result = etcd.execute(make_volume_transaction(current, &next));
    ASSERT_TRUE(result.ok() && result->is_applied);
    current = {next, result->revision};
  }

  std::vector<std::string> list_keys(const std::string& prefix) const {
    std::vector<std::string> keys;
    for (const KeyValue& entry : etcd.read_prefix(prefix)) keys.push_back(entry.key);
    return keys;
  }

  sim::Scheduler scheduler{1};
  sim::KeyValueService etcd{scheduler};
  VersionedVolume current;
  proto::VolumeRecord next;
};

TEST_F(VolumeRecordsTest, CreationFailsIfTheNameExists) {
  next.set_id(8);
  EXPECT_FALSE(etcd.execute(make_volume_transaction({}, &next))->is_applied);
}

TEST_F(VolumeRecordsTest, SwapFromAnOldRevisionFails) {
  const VersionedVolume stale = current;
  store_next_record();
  EXPECT_FALSE(etcd.execute(make_volume_transaction(stale, &next))->is_applied);
}

TEST_F(VolumeRecordsTest, RemovedMemberGetsATombstone) {
  next.mutable_members()->RemoveLast();
  store_next_record();
  EXPECT_THAT(list_keys(kOrderPrefix),
              UnorderedElementsAre(get_tombstone_key("host2", ReplicaId(2))));
}

TEST_F(VolumeRecordsTest, AttachmentKeysFollowAHandover) {
  next.mutable_attachment()->set_host("host1");
  next.mutable_successor()->mutable_attachment()->set_host("host2");
  store_next_record();
  EXPECT_THAT(list_keys(kOrderPrefix), UnorderedElementsAre(get_attachment_key("host1", kVolume),
                                                            get_attachment_key("host2", kVolume)));
  next.mutable_attachment()->set_host("host2");
  next.clear_successor();
  store_next_record();
  EXPECT_THAT(list_keys(kOrderPrefix), UnorderedElementsAre(get_attachment_key("host2", kVolume)));
}

TEST_F(VolumeRecordsTest, AttachmentKeyIsRewrittenForANewEpochOnly) {
  const std::string key = get_attachment_key("host1", kVolume);
  next.mutable_attachment()->set_host("host1");
  store_next_record();
  next.set_last_end(5);
  store_next_record();
  EXPECT_LT(etcd.read(key).revision, current.revision);
  next.set_epoch(2);
  store_next_record();
  EXPECT_EQ(etcd.read(key).revision, current.revision);
  EXPECT_LT(etcd.read(get_volume_name_key("db")).revision, current.revision);
}

TEST_F(VolumeRecordsTest, DeletionLeavesOnlyTombstones) {
  next.mutable_attachment()->set_host("host1");
  store_next_record();
  ASSERT_TRUE(etcd.execute(make_volume_transaction(current, nullptr))->is_applied);
  EXPECT_THAT(list_keys(kRootPrefix),
              UnorderedElementsAre(get_tombstone_key("host1", ReplicaId(1)),
                                   get_tombstone_key("host2", ReplicaId(2))));
}

}  // namespace
}  // namespace remora::metadata
