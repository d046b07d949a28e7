// Hosts that are slow, half reachable or running out of space.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::UnorderedElementsAre;

using PartialFailureTest = ServiceFixture;

TEST_F(PartialFailureTest, InspectionTimeoutIsNoLostCopy) {
  add_hosts(4);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  hosts.at("host1").process.pause();
  client.process.post(1500ms, [this] { hosts.at("host1").process.resume(); });
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->min_durable_copies(), 3);
}

TEST_F(PartialFailureTest, ThreeCopiesAreShownOnlyOnceAnOfflineMemberIsExcluded) {
  add_hosts(4);
  add_guest("db", "host0");
  stop_host("host3");
  scheduler.run_for(1s);
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->min_durable_copies(), 2);
  change_volume(get_record("db").id(), [](proto::VolumeRecord& record) {
    record.mutable_members(3)->set_is_excluded(true);
  });
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->min_durable_copies(), 3);
}

TEST_F(PartialFailureTest, ThreeCopiesAreNotShownBeforeAStoppedHostIsKnownToBeDown) {
  add_hosts(4);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  stop_host("host3");
  EXPECT_LT(call_on_volume(rpc::kShowVolume, "db")->min_durable_copies(), 3);
}

TEST_F(PartialFailureTest, DrainIsIncompleteWhileAGuestWithoutAReplicaIsAttached) {
  add_hosts(5);
  add_guest("db", "host0");
  drain_host("host4");
  scheduler.run_for(2s);
  ASSERT_TRUE(get_host_status("host4").drain().is_complete());
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "db", "host4").ok());
  scheduler.run_for(1s);
  const proto::DrainStatus drain = get_host_status("host4").drain();
  ASSERT_FALSE(drain.is_complete());
  EXPECT_THAT(drain.stuck_volumes(0).reason(), HasSubstr("still attached"));
}

TEST_F(PartialFailureTest, EstimateExcludesTheTimeInWhichTheDrainWasBlocked) {
  add_hosts(5);
  add_guest("db", "host0", 100 * kMiB);
  rates.copy_bytes_per_second = kMiB;
  scheduler.run_for(1s);
  drain_host("host1");
  scheduler.run_for(10s);
  finishes_copies = false;
  scheduler.run_for(25s);
  EXPECT_EQ(get_status().drains(0).progress().bytes_per_second(), 0);
  EXPECT_EQ(get_status().drains(0).stuck_volume_count(), 1);
  finishes_copies = true;
  scheduler.run_for(5s);
  EXPECT_NEAR(get_status().drains(0).progress().remaining_seconds(), 85, 25);
  EXPECT_EQ(get_status().drains(0).stuck_volume_count(), 0);
}

TEST_F(PartialFailureTest, TargetWithoutProgressIsReplacedAndShowsNoRate) {
  add_hosts(5);
  add_guest("db", "host0");
  finishes_copies = false;
  scheduler.run_for(1s);
  drain_host("host1");
  for (int count = 0; count < 40; ++count) {
    scheduler.run_for(1s);
    const proto::ClusterStatus status = get_status();
    ASSERT_EQ(status.drains(0).progress().bytes_per_second(), 0);
    ASSERT_EQ(status.copies(proto::COPY_PURPOSE_DRAIN).progress().bytes_per_second(), 0);
  }
  EXPECT_THAT(list_hosts("db", proto::ROLE_INCOMING), UnorderedElementsAre("host4"));
}

TEST_F(PartialFailureTest, SlowTargetIsKept) {
  add_hosts(5);
  add_guest("db", "host0");
  rates.copy_bytes_per_second = 64 * kKiB;
  scheduler.run_for(1s);
  drain_host("host1");
  scheduler.run_for(2s);
  const Revision revision = read_volume(get_record("db").id()).revision;
  scheduler.run_for(100s);
  EXPECT_EQ(read_volume(get_record("db").id()).revision, revision);
}

TEST_F(PartialFailureTest, FullMemberThatNeverCatchesUpIsReplaced) {
  add_hosts(5);
  add_guest("db", "host0");
  rates.change_bytes_per_second = kMiB;
  finishes_copies = false;
  scheduler.run_for(1s);
  stop_host("host1");
  scheduler.run_for(3s);
  start_host("host1");
  scheduler.run_for(35s);
  EXPECT_THAT(list_hosts("db", proto::ROLE_INCOMING), UnorderedElementsAre("host3"));
}

TEST_F(PartialFailureTest, HostThatTookNoWritesIsNotChosenAgainAtOnce) {
  add_hosts(4);
  add_guest("db", "host0");
  isolated_hosts = {"host3"};
  scheduler.run_for(kReplacementDelay + 5s);
  const Revision revision = read_volume(get_record("db").id()).revision;
  scheduler.run_for(4 * kReplacementDelay);
  EXPECT_EQ(read_volume(get_record("db").id()).revision, revision);

  // A repair has no other target.
  isolated_hosts.clear();
  fleet.get_data().fail_store(StoreId(get_record("db").members(1).store_id()));
  scheduler.run_for(3s);
  EXPECT_THAT(list_hosts("db"), UnorderedElementsAre("host0", "host2", "host3"));
}

TEST_F(PartialFailureTest, CopiesLeaveStoresThatTheirVolumesOutgrow) {
  add_hosts(3, 100 * kGiB);
  for (const char* name : {"a", "b"}) ASSERT_TRUE(create_volume(name, "host0", 48 * kGiB).ok());
  for (const char* name : {"a", "b"}) {
    ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, name, "host0").ok());
  }
  // Each move takes its target out of the band, and host0 has only local copies.
  add_hosts(3, 61 * kGiB);
  scheduler.run_for(2 * kReplacementDelay);
  for (const auto& [name, host] : hosts) EXPECT_EQ(get_host_status(name).live_bytes(), 48 * kGiB);
  EXPECT_EQ(get_status().health(), proto::HEALTH_OK);
  const uint64_t copied_bytes = get_copied_bytes();
  scheduler.run_for(120s);
  EXPECT_EQ(get_copied_bytes(), copied_bytes);
}

TEST_F(PartialFailureTest, SmallestCopyLeavesAnOverfullStore) {
  for (const uint64_t capacity_gib : {200, 100, 200}) add_hosts(1, capacity_gib * kGiB);
  ASSERT_TRUE(create_volume("large", "host0", 70 * kGiB).ok());
  ASSERT_TRUE(create_volume("small", "host0", 15 * kGiB).ok());
  for (const char* name : {"large", "small"}) {
    ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, name, "host0").ok());
  }
  add_hosts(1, 100 * kGiB);
  scheduler.run_for(kReplacementDelay / 2);
  EXPECT_THAT(list_hosts("large"), UnorderedElementsAre("host0", "host1", "host2"));
  EXPECT_THAT(list_hosts("small"), UnorderedElementsAre("host0", "host2", "host3"));
}

TEST_F(PartialFailureTest, StalledVolumeGetsNoSpareOnAFullStoreAndSaysSo) {
  add_hosts(3);
  add_guest("db", "host0");
  add_host("host3", "3");
  fleet.set_report_filter("host3", [](proto::HostReport& report) {
    report.mutable_stores(0)->set_is_copy_blocked(true);
  });
  stop_host("host1");
  scheduler.run_for(2s);
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), Not(Contains("host3")));
  EXPECT_THAT(get_status().volumes_at_risk(0).reason(), HasSubstr("no other host has space"));
}

}  // namespace
}  // namespace remora::placement
