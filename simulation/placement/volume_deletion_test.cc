// The deletion of a volume with the most snapshots, while etcd is slow.
#include "metadata/clones.h"
#include "metadata/snapshots.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class VolumeDeletionTest : public ServiceFixture {
 protected:
  VolumeDeletionTest() {
    add_hosts(3);
    EXPECT_TRUE(create_volume("db").ok());
    volume_id = get_record("db").id();
    change_volume(volume_id, [](proto::VolumeRecord& record) {
      for (int index = 0; index < metadata::kMaxSnapshotCount; ++index) {
        proto::Snapshot& snapshot = *record.add_snapshots();
        snapshot.set_id(2 + (2 * (index * 37 % metadata::kMaxSnapshotCount)));  // Even, unsorted.
        snapshot.set_name(fmt::format("s{}", snapshot.id()));
      }
    });
    scheduler.run_for(1s);
    get_store().get_options().latency = {25ms, 25ms};
  }

  void put_clone_key(uint64_t parent_id, uint64_t snapshot_id) {
    const std::string key = metadata::get_clone_prefix(parent_id, snapshot_id) + "1";
    ASSERT_TRUE(etcd.execute({.puts = {{key, "vm"}}}).ok());
  }

  uint64_t volume_id = 0;
};

TEST_F(VolumeDeletionTest, SkipsTheCloneKeysOfOtherSnapshotsWithinItsDeadline) {
  put_clone_key(volume_id, 101);
  put_clone_key(volume_id + 1, 2);
  EXPECT_EQ(call_on_volume(rpc::kDeleteVolume, "db").status(), absl::OkStatus());
}

TEST_F(VolumeDeletionTest, FindsACloneKeyBehindThatOfAnotherSnapshot) {
  put_clone_key(volume_id, 101);
  put_clone_key(volume_id, 200);
  EXPECT_THAT(call_on_volume(rpc::kDeleteVolume, "db").status().ToString(),
              testing::HasSubstr("snapshot 'db@s200' has clones, such as 'vm'"));
}

}  // namespace
}  // namespace remora::placement
