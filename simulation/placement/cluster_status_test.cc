#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::HasSubstr;
using ::testing::SizeIs;

using ClusterStatusTest = ServiceFixture;

TEST_F(ClusterStatusTest, HealthFollowsTheOnlineCopies) {
  add_hosts(5);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  EXPECT_EQ(get_status().health(), proto::HEALTH_OK);
  EXPECT_EQ(get_status().attached_volume_count(), 1);
  hosts.at("host1").process.pause();
  scheduler.run_for(3s);
  EXPECT_EQ(get_status().health(), proto::HEALTH_DEGRADED);
  EXPECT_EQ(get_status().volumes_at_risk(0).reason(), "host1 is down");
  hosts.at("host2").process.pause();
  scheduler.run_for(3s);
  EXPECT_EQ(get_status().health(), proto::HEALTH_CRITICAL);
  EXPECT_EQ(get_status().volumes_at_risk(0).online_copies(), 1);
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_F(ClusterStatusTest, TwoMembersOnOneHostAreOneOnlineCopy) {
  add_hosts(3, kMaxVolumeBytes, 2);
  ASSERT_TRUE(create_volume("db", "host0").ok());
  hosts.at("host1").process.pause();
  scheduler.run_for(3s);
  const auto host =
      metadata::decode_value<proto::HostRecord>(etcd.read(metadata::get_host_key("host0")));
  change_volume(get_record("db").id(), [&](proto::VolumeRecord& record) {
    proto::Member member = record.members(0);
    member.set_replica_id(member.replica_id() + 1);
    member.set_store_id(host->store_ids(host->store_ids(0) == member.store_id() ? 1 : 0));
    *record.add_members() = member;
  });
  scheduler.run_for(1s);
  EXPECT_EQ(get_status().degraded_volume_count(), 1);
  EXPECT_EQ(call(rpc::kListVolumes, {})->volumes(0).online_copies(), 2);
}

TEST_F(ClusterStatusTest, DrainReportsBytesRateAndTheStuckVolume) {
  add_hosts(5);
  add_guest("db", "host0", 100 * kMiB);
  rates.copy_bytes_per_second = kMiB;
  scheduler.run_for(1s);
  drain_host("host1");
  scheduler.run_for(40s);
  const proto::ClusterStatus status = get_status();
  const proto::Progress& progress = status.drains(0).progress();
  EXPECT_EQ(progress.remaining_volume_count(), 1);
  EXPECT_NEAR(progress.remaining_bytes(), 60 * kMiB, kMiB);
  EXPECT_NEAR(progress.bytes_per_second(), kMiB, 0.1 * kMiB);
  EXPECT_NEAR(progress.remaining_seconds(), 60, 6);
  EXPECT_EQ(status.drains(0).stuck_volume_count(), 0);
  EXPECT_NEAR(status.copies(proto::COPY_PURPOSE_DRAIN).progress().remaining_bytes(), 60 * kMiB,
              kMiB);

  drain_host("host0");
  EXPECT_THAT(get_status().drains(0).stuck_volumes(0).reason(), HasSubstr("still attached"));
  rates.copy_bytes_per_second = kGiB;
  scheduler.run_for(5s);
  EXPECT_TRUE(get_status().drains(1).is_complete());
}

TEST_F(ClusterStatusTest, ManyDrainsAreAllListedAndCurrentWithinSeconds) {
  constexpr int kDrainCount = 30;
  add_hosts(kDrainCount + 4);
  add_guest("db", "host0");
  for (int index = 0; index < kDrainCount; ++index) drain_host(fmt::format("host{}", index));
  EXPECT_THAT(get_status().drains(), SizeIs(kDrainCount));
  scheduler.run_for(7s);
  EXPECT_THAT(get_status().drains(0).stuck_volumes(0).reason(), HasSubstr("still attached"));
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "db").ok());
  scheduler.run_for(7s);
  EXPECT_THAT(get_status().drains(),
              ::testing::Each(::testing::Property(&proto::DrainStatus::is_complete, true)));
}

TEST_F(ClusterStatusTest, DrainResumesWhenCapacityIsFreed) {
  add_hosts(4, 100 * kGiB);
  add_guest("db", "host0", 45 * kGiB);
  add_guest("other", "host3", 40 * kGiB);
  scheduler.run_for(1s);
  drain_host("host2");
  scheduler.run_for(1s);
  EXPECT_THAT(get_status().drains(0).stuck_volumes(0).reason(), HasSubstr("capacity"));
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "other").ok());
  ASSERT_TRUE(call_on_volume(rpc::kDeleteVolume, "other").ok());
  scheduler.run_for(10s);
  EXPECT_TRUE(get_status().drains(0).is_complete());
}

TEST_F(ClusterStatusTest, DrainNamesAStepThatKeepsFailing) {
  add_hosts(5);
  ASSERT_TRUE(create_volume("db").ok());
  // The host never took this attachment, so it refuses every change.
  change_volume(get_record("db").id(), [](proto::VolumeRecord& record) {
    record.mutable_attachment()->set_host("host0");
  });
  drain_host("host1");
  scheduler.run_for(10s);
  const proto::DrainStatus drain = get_status().drains(0);
  ASSERT_EQ(drain.stuck_volume_count(), 1);
  EXPECT_THAT(drain.stuck_volumes(0).reason(), HasSubstr("keeps failing: host 'host0'"));
}

TEST_F(ClusterStatusTest, ListsAreBoundedAndOnlyAdmittedVolumesAreAttached) {
  add_hosts(4);
  for (int index = 0; index < 40; ++index) ASSERT_TRUE(create_volume(std::to_string(index)).ok());
  finishes_copies = false;
  hosts.at("host1").process.pause();
  scheduler.run_for(2 * kReplacementDelay);
  const proto::ClusterStatus status = get_status();
  const auto& repairs = status.copies(proto::COPY_PURPOSE_REPAIR);
  EXPECT_THAT(status.volumes_at_risk(), SizeIs(20));
  EXPECT_EQ(repairs.running_count() + repairs.waiting_count(), status.degraded_volume_count());
  EXPECT_GT(repairs.waiting_count(), 0);
  // The others are attached only to remove a spare from the dead host.
  EXPECT_EQ(internal_attachment_count, 40 - repairs.waiting_count());
}

}  // namespace
}  // namespace remora::placement
