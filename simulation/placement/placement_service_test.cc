#include "placement/placement_service.h"

#include <gmock/gmock.h>

#include "metadata/event_recorder.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::Pair;
using ::testing::SizeIs;

using PlacementServiceTest = ServiceFixture;

TEST_F(PlacementServiceTest, CommandsSeeNewHostsAndEarlierCommandsDespiteWatchLag) {
  get_store().get_options().watch_lag = {30s, 30s};
  add_hosts(1);
  EXPECT_TRUE(get_host_status("host0").is_up());
  drain_host("host0");
  EXPECT_THAT(create_volume("db", "host0").ToString(), HasSubstr("is draining"));
}

TEST_F(PlacementServiceTest, CreationUsesHostsThatHaveJustRegistered) {
  for (const char* name : {"host0", "host1", "host2"}) add_host(name, name);
  EXPECT_TRUE(create_volume("db").ok());
}

TEST_F(PlacementServiceTest, ShowDescribesTheCurrentRecordDespiteWatchLag) {
  add_hosts(4);
  add_guest("db", "host0");
  scheduler.run_for(1s);
  get_store().get_options().watch_lag = {30s, 30s};
  change_volume(get_record("db").id(), [](auto& record) { record.clear_attachment(); });
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->owner(), "");

  const metadata::VersionedVolume deleted = read_volume(get_record("db").id());
  proto::VolumeRecord namesake = deleted.record;
  namesake.set_id(1);
  ASSERT_TRUE(etcd.execute(metadata::make_volume_transaction(deleted, nullptr)).ok());
  ASSERT_TRUE(etcd.execute(metadata::make_volume_transaction({}, &namesake)).ok());
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->volume_id(), 1);
}

TEST_F(PlacementServiceTest, ShowReachesAHostThatHasJustRestartedDespiteWatchLag) {
  add_hosts(4);
  add_guest("db", "host0");
  stop_host("host1");
  scheduler.run_for(3s);
  get_store().get_options().watch_lag = {30s, 30s};
  start_host("host1");
  stop_host("host2");
  start_host("host2");
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->min_durable_copies(), 3);
}

TEST_F(PlacementServiceTest, HostThatRewritesItsRecordDuringACommandIsNotReportedAsDown) {
  add_hosts(4);
  const auto rewrite_record = [this] {
    const std::string key = metadata::get_host_key("host0");
    ASSERT_TRUE(etcd.execute({.puts = {{key, etcd.read(key).value}}}).ok());
  };
  scheduler.run_for(1s);
  fabric.stall_streams("host0", "placement0", 200ms);
  rewrite_record();
  scheduler.schedule(100ms, rewrite_record);
  EXPECT_TRUE(get_host_status("host0").is_up());

  proto::ListEventsRequest request;
  request.set_action("host down");
  EXPECT_THAT(call(rpc::kListEvents, request)->events(), SizeIs(0));
  stop_host("host0");
  rewrite_record();
  scheduler.run_for(1s);
  EXPECT_THAT(call(rpc::kListEvents, request)->events(), SizeIs(1));
}

TEST_F(PlacementServiceTest, HostEventsAlternateAcrossAChangeOfTheLeader) {
  add_hosts(4);
  start_instance("placement1");
  stop_host("host0");
  stop_host("host1");
  scheduler.run_for(15s);
  instances.at("placement0").process.crash();
  start_host("host1");
  stop_host("host2");
  scheduler.run_for(15s);
  start_host("host0");
  start_host("host2");
  scheduler.run_for(5s);
  const auto list_actions = [this](const std::string& host) {
    proto::ListEventsRequest request;
    request.set_host(host);
    const auto response = call(rpc::kListEvents, request, "placement1").value();
    std::vector<std::string> actions;
    for (const proto::Event& event : response.events()) actions.push_back(event.action());
    return actions;
  };
  for (const char* host : {"host0", "host1", "host2"})
    EXPECT_THAT(list_actions(host), ElementsAre("host up", "host down")) << host;
  EXPECT_THAT(list_actions("host3"), ElementsAre());
}

TEST_F(PlacementServiceTest, CreatesThreeFullMembersAndTwoSpares) {
  add_hosts(5);
  ASSERT_TRUE(create_volume("db", "host4").ok());
  EXPECT_THAT(list_hosts("db"), ElementsAre("host4", "host0", "host1"));
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host2", "host3"));
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->min_durable_copies(), 3);
  scheduler.run_for(2 * metadata::EventRecorder::kWriteDelay);  // For the command's event.
  expect_no_change();
}

TEST_F(PlacementServiceTest, ErrorsNameTheCause) {
  add_hosts(2);
  EXPECT_THAT(create_volume("db").ToString(), HasSubstr("three hosts"));
  add_hosts(1);
  ASSERT_TRUE(create_volume("db").ok());
  EXPECT_THAT(create_volume("db").ToString(), HasSubstr("already exists"));
  EXPECT_THAT(create_volume("a/b").ToString(), HasSubstr("invalid volume name"));
  EXPECT_THAT(create_volume("a", "host9").ToString(), HasSubstr("unknown host 'host9'"));
  for (const uint64_t size_bytes : {uint64_t{0}, uint64_t{513}, kMaxVolumeBytes + kSectorBytes}) {
    EXPECT_THAT(create_volume("a", "", size_bytes).ToString(), HasSubstr("invalid volume size"));
  }
  EXPECT_THAT(call_on_volume(rpc::kShowVolume, "a").status().ToString(),
              HasSubstr("does not exist"));
  EXPECT_THAT(call_on_volume(rpc::kMigrateVolume, "db", "host1").status().ToString(),
              HasSubstr("not attached"));
  ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, "db", "host0").ok());
  EXPECT_THAT(call_on_volume(rpc::kAbortMigration, "db").status().ToString(),
              HasSubstr("no migration"));
  EXPECT_THAT(call_on_volume(rpc::kDeleteVolume, "db").status().ToString(),
              HasSubstr("detach it first"));
}

TEST_F(PlacementServiceTest, RequestsWithAVolumeIdRefuseALaterVolumeOfTheSameName) {
  add_hosts(4);
  ASSERT_TRUE(create_volume("db").ok());
  const uint64_t deleted_id = call_on_volume(rpc::kShowVolume, "db")->volume_id();
  ASSERT_TRUE(call_on_volume(rpc::kDeleteVolume, "db").ok());
  ASSERT_TRUE(create_volume("db").ok());
  const auto call_with_id = [&](const auto& method, auto request) {
    request.set_name("db");
    request.set_volume_id(deleted_id);
    return call(method, request).status().ToString();
  };
  proto::AttachVolumeRequest attach;
  attach.set_host("host0");
  EXPECT_THAT(call_with_id(rpc::kAttachVolume, attach), HasSubstr("was deleted"));
  EXPECT_THAT(call_with_id(rpc::kFinishImport, proto::VolumeUpdate()), HasSubstr("was deleted"));
  EXPECT_THAT(call_with_id(rpc::kDeleteVolume, proto::NamedVolumeRequest()),
              HasSubstr("was deleted"));
  EXPECT_FALSE(get_record("db").has_attachment());
}

TEST_F(PlacementServiceTest, CreationAndDeletionSurviveALostReply) {
  add_hosts(4);
  scheduler.run_for(1s);
  const auto lose_replies_briefly = [this] {
    get_store().get_options().lost_reply_probability = 1;
    scheduler.schedule(1s, [this] { get_store().get_options().lost_reply_probability = 0; });
  };
  lose_replies_briefly();
  EXPECT_TRUE(create_volume("db").ok());
  EXPECT_THAT(etcd.read_prefix(metadata::kVolumePrefix), SizeIs(1));
  EXPECT_TRUE(call_on_volume(rpc::kDeleteVolume, "db").ok());
  EXPECT_THAT(etcd.read_prefix(metadata::kVolumePrefix), SizeIs(0));
  EXPECT_TRUE(create_volume("db").ok());
}

TEST_F(PlacementServiceTest, DelayedCreationDoesNotRestoreADeletedVolume) {
  add_hosts(4);
  scheduler.run_for(1s);
  // The first attempt times out, and reaches etcd after the deletion.
  get_store().get_options().latency = {20s, 20s};
  scheduler.schedule(100ms, [this] { get_store().get_options() = {}; });
  const auto start_time = scheduler.get_time();
  ASSERT_TRUE(create_volume("db").ok());
  ASSERT_GE(scheduler.get_time() - start_time, get_store().get_options().timeout);
  ASSERT_TRUE(call_on_volume(rpc::kDeleteVolume, "db").ok());
  scheduler.run_for(30s);
  EXPECT_THAT(etcd.read_prefix(metadata::kVolumePrefix), SizeIs(0));
}

TEST_F(PlacementServiceTest, MigrationNeedsNoEtcdAndDataFollowsTheGuest) {
  add_hosts(6);
  ASSERT_TRUE(create_volume("db", "host0").ok());
  ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, "db", "host0").ok());
  drain_host("host0");
  EXPECT_THAT(get_host_status("host0").drain_wait_reasons(),
              ElementsAre(HasSubstr("still attached")));
  get_store().set_reachable(false);
  scheduler.run_for(10s);
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "db", "host5").ok());
  get_store().set_reachable(true);
  scheduler.run_for(10s);
  EXPECT_THAT(list_hosts("db"), ElementsAre("host1", "host2", "host5"));
  EXPECT_EQ(get_host_status("host0").replica_count(), 0);
  expect_no_change();
}

TEST_F(PlacementServiceTest, ConcurrentPreparationsKeepEachStoreWithinTheAdmissionLimit) {
  constexpr int kVolumeCount = 6;
  add_hosts(5);  // No volume lacks a spare, which would go to the new host.
  for (int index = 0; index < kVolumeCount; ++index) add_guest(std::to_string(index), "host0");
  scheduler.run_for(1s);
  finishes_copies = false;
  rpc::Channel channel(client.process, "placement",
                       [&] { return client.network.connect("placement0:1", "placement"); });
  add_hosts(1, /*store_bytes=*/3 * kGiB, /*store_count=*/2);
  int reply_count = 0;
  for (int index = 0; index < kVolumeCount; ++index) {
    proto::MigrateVolumeRequest request;
    request.set_name(std::to_string(index));
    request.set_host("host5");
    channel.call(rpc::kPrepareMigration, request, 10s, [&](const auto& result) {
      EXPECT_TRUE(result.ok());
      ++reply_count;
    });
  }
  ASSERT_TRUE(scheduler.run_until([&] { return reply_count == kVolumeCount; }));
  finishes_copies = true;
  scheduler.run_for(2s);
  const proto::HostStatus host = get_host_status("host5");
  EXPECT_EQ(host.stores(0).live_bytes(), 2 * kGiB);
  EXPECT_EQ(host.stores(1).live_bytes(), 2 * kGiB);
}

TEST_F(PlacementServiceTest, DetachedVolumeIsRepairedAfterTheDelayAndDetachedAgain) {
  add_hosts(5);
  ASSERT_TRUE(create_volume("db").ok());
  hosts.at("host1").process.pause();
  scheduler.run_for(kReplacementDelay);
  EXPECT_THAT(list_hosts("db"), Contains("host1"));
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->min_durable_copies(), 2);
  scheduler.run_for(10s);
  EXPECT_THAT(list_hosts("db"), ElementsAre("host0", "host2", "host3"));
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host4"));
  EXPECT_FALSE(get_record("db").has_attachment());
  EXPECT_EQ(internal_attachment_count, 1);
  expect_no_change();
}

TEST_F(PlacementServiceTest, RepairThatCannotFinishIsRepeatedOnlyWhenAHostReturns) {
  add_hosts(4);
  ASSERT_TRUE(create_volume("db").ok());
  hosts.at("host1").process.pause();
  scheduler.run_for(3s);
  change_volume(get_record("db").id(), [](auto& record) { record.set_needs_repair(true); });
  scheduler.run_for(kReplacementDelay - 3s);
  EXPECT_EQ(internal_attachment_count, 1);
  hosts.at("host1").process.resume();
  scheduler.run_for(1s);
  EXPECT_FALSE(get_record("db").needs_repair());
  expect_no_change();
  EXPECT_EQ(internal_attachment_count, 2);
}

TEST_F(PlacementServiceTest, RepairBackoffRestartsWhenAHostChanges) {
  add_hosts(4);
  ASSERT_TRUE(create_volume("db").ok());
  isolated_hosts = {"host2"};
  change_volume(get_record("db").id(), [](auto& record) { record.set_needs_repair(true); });
  const auto count_attachments = [this](Duration duration) {
    internal_attachment_count = 0;
    scheduler.run_for(duration);
    return internal_attachment_count;
  };
  const int initial_count = count_attachments(100s);
  ASSERT_GE(initial_count, 5);
  ASSERT_LE(count_attachments(100s), 1);
  stop_host("host1");
  start_host("host1");
  EXPECT_GE(count_attachments(100s), initial_count);
}

TEST_F(PlacementServiceTest, InternalAttachmentLeavesADeadHostAndBlocksNoCommand) {
  add_hosts(6);
  ASSERT_TRUE(create_volume("db").ok());
  finishes_copies = false;
  drain_host("host2");
  scheduler.run_for(1s);
  ASSERT_EQ(get_record("db").attachment().host(), "host0");
  hosts.at("host0").process.pause();
  scheduler.run_for(4s);
  EXPECT_EQ(get_record("db").attachment().host(), "host1");
  EXPECT_EQ(call_on_volume(rpc::kShowVolume, "db")->owner(), "");
  EXPECT_TRUE(call_on_volume(rpc::kDeleteVolume, "db").ok());
}

TEST_F(PlacementServiceTest, DrainsAVolumeThatAnOldSnapshotRemovedDuringACommand) {
  add_hosts(6);
  scheduler.run_for(10s);
  get_store().get_options() = {.watch_lag = {50ms, 50ms}, .compaction_probability = 1};
  ASSERT_TRUE(create_volume("other").ok());
  // The snapshot after that change lacks "db", and arrives during the attach.
  get_store().get_options().latency = {300ms, 300ms};
  scheduler.run_for(60ms);
  get_store().get_options() = {};
  ASSERT_TRUE(create_volume("db", "host0").ok());
  hosts.at("host0").store.get_options().latency = {200ms, 200ms};
  ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, "db", "host0").ok());
  hosts.at("host0").store.get_options() = {};
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "db").ok());
  drain_host("host0");
  scheduler.run_for(60s);
  EXPECT_THAT(list_hosts("db"), Not(Contains("host0")));
}

TEST_F(PlacementServiceTest, ForcedDetachFencesAnUnreachableOwner) {
  add_hosts(4);
  ASSERT_TRUE(create_volume("db").ok());
  ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, "db", "host0").ok());
  hosts.at("host0").process.pause();
  proto::DetachVolumeRequest request;
  request.set_name("db");
  EXPECT_THAT(call(rpc::kDetachVolume, request).status().ToString(), HasSubstr("host 'host0'"));
  request.set_is_forced(true);
  EXPECT_TRUE(call(rpc::kDetachVolume, request).ok());
  EXPECT_FALSE(has_guest(get_record("db")));
}

TEST_F(PlacementServiceTest, DrainRespectsTheCopyLimitAndSurvivesARestart) {
  add_hosts(4);
  for (int index = 0; index < 12; ++index)
    ASSERT_TRUE(create_volume(std::to_string(index), "host0").ok());
  finishes_copies = false;
  drain_host("host0");
  scheduler.run_for(5s);
  start_instance("placement0");
  scheduler.run_for(5s);
  std::map<std::string, int> copy_counts;
  int total_copy_count = 0;
  for (int index = 0; index < 12; ++index) {
    for (const auto& host : list_hosts(std::to_string(index), proto::ROLE_INCOMING)) {
      ++copy_counts[host];
      ++total_copy_count;
    }
  }
  // The limit of the sources stops the other copies. The random volume ids decide which start.
  EXPECT_EQ(total_copy_count, 7);
  const int limit = get_copy_limits(proto::COPY_PURPOSE_DRAIN).per_target_host;
  EXPECT_THAT(copy_counts, Each(Pair(::testing::_, ::testing::Le(limit))));
  EXPECT_EQ(copy_counts["host3"], limit);
  finishes_copies = true;
  scheduler.run_for(10s);
  EXPECT_EQ(get_host_status("host0").replica_count(), 0);
  expect_no_change();
}

TEST_F(PlacementServiceTest, RestartedInstanceLeadsWithoutWaitingForTheLease) {
  start_instance("placement0");
  scheduler.run_for(50ms);
  EXPECT_TRUE(is_leading("placement0"));
}

TEST_F(PlacementServiceTest, SecondInstanceReplacesAPausedLeader) {
  start_instance("placement1");
  scheduler.run_for(10s);
  EXPECT_TRUE(absl::IsUnavailable(call(rpc::kListHosts, {}, "placement1").status()));
  instances.at("placement0").process.pause();
  scheduler.run_for(4s);
  EXPECT_TRUE(is_leading("placement1"));
  instances.at("placement0").process.resume();
  scheduler.run_for(1s);
  EXPECT_FALSE(is_leading("placement0"));
}

TEST_F(PlacementServiceTest, NewLeaderGivesAHostTheWholeDelay) {
  add_hosts(5);
  ASSERT_TRUE(create_volume("db").ok());
  hosts.at("host1").process.pause();
  scheduler.run_for(kReplacementDelay);
  start_instance("placement0");
  scheduler.run_for(kReplacementDelay);
  EXPECT_THAT(list_hosts("db"), Contains("host1"));
  scheduler.run_for(10s);
  EXPECT_THAT(list_hosts("db"), Not(Contains("host1")));
}

}  // namespace
}  // namespace remora::placement
