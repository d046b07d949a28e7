#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

// The volume "db" has its guest on host0, copies on host1 and host2, and its spare on host3.
class MaintenanceTest : public ServiceFixture {
 protected:
  void start_cluster(int host_count = 5) {
    add_hosts(host_count);
    add_guest("db", "host0");
    scheduler.run_for(1s);
  }

  static proto::StartMaintenanceRequest make_request(const std::string& host) {
    proto::StartMaintenanceRequest request;
    request.set_host(host);
    return request;
  }

  // Returns "granted", the first blocking volume's reason, or the error.
  static std::string describe_reply(const absl::StatusOr<proto::HostReadiness>& reply) {
    if (!reply.ok()) return reply.status().ToString();
    return reply->is_ready() ? "granted" : reply->blocking_volumes(0).reason();
  }

  std::string request_grant(const std::string& host, const std::string& instance = "placement0") {
    return describe_reply(call(rpc::kStartMaintenance, make_request(host), instance));
  }

  absl::StatusOr<proto::HostReadiness> call_on_host(
      const rpc::Method<proto::NamedHostRequest, proto::HostReadiness>& method,
      const std::string& host, bool is_repeated = false) {
    proto::NamedHostRequest request;
    request.set_host(host);
    request.set_is_repeated(is_repeated);
    return call(method, request);
  }

  // Sends both requests at the same instant.
  int count_concurrent_grants(const std::string& first_instance,
                              const std::string& second_instance) {
    std::list<rpc::Channel> channels;
    std::vector<std::string> replies;
    for (const auto& [host, instance] :
         {std::pair("host1", first_instance), {"host2", second_instance}}) {
      channels
          .emplace_back(
              client.process, "placement",
              [this, instance] { return client.network.connect(instance + ":1", "placement"); })
          .call(rpc::kStartMaintenance, make_request(host), 50s,
                [&](const auto& reply) { replies.push_back(describe_reply(reply)); });
    }
    EXPECT_TRUE(scheduler.run_until([&] { return replies.size() == 2; }));
    // A deposed leader gets no token.
    const char* refusal = first_instance == second_instance ? "is in maintenance" : "expired";
    EXPECT_THAT(replies, Contains(HasSubstr(refusal)));
    return static_cast<int>(std::ranges::count(replies, "granted"));
  }
};

TEST_F(MaintenanceTest, GrantsOneHostOfAVolumeAtATime) {
  start_cluster();
  EXPECT_EQ(request_grant("host1"), "granted");
  EXPECT_EQ(request_grant("host1"), "granted");
  EXPECT_EQ(request_grant("host4"), "granted");
  EXPECT_EQ(request_grant("host2"),
            "online full copies would drop to 1; host1 is in maintenance; host4 is in maintenance");
  EXPECT_THAT(request_grant("host3"), HasSubstr("online members would drop to 2"));
  EXPECT_THAT(request_grant("host9"), HasSubstr("unknown host"));
  ASSERT_TRUE(call_on_host(rpc::kEndMaintenance, "host1").ok());
  EXPECT_EQ(request_grant("host2"), "granted");
}

TEST_F(MaintenanceTest, WaitsForGuestsAndRefusesNewOnes) {
  start_cluster();
  EXPECT_THAT(request_grant("host0"), HasSubstr("still attached"));
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "db", "host1").ok());
  scheduler.run_for(1s);
  EXPECT_EQ(request_grant("host0"), "granted");
  EXPECT_THAT(call_on_volume(rpc::kMigrateVolume, "db", "host0").status().ToString(),
              HasSubstr("is in maintenance"));
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "db").ok());
  EXPECT_THAT(call_on_volume(rpc::kAttachVolume, "db", "host0").status().ToString(),
              HasSubstr("is in maintenance"));
  EXPECT_EQ(get_copied_bytes(), 0);
}

TEST_F(MaintenanceTest, ThreeHostsCannotSpareOne) {
  start_cluster(3);
  EXPECT_THAT(request_grant("host1"), HasSubstr("it has no spare"));
}

TEST_F(MaintenanceTest, VolumeWhoseSpareIsInMaintenanceGetsAnotherForTheDuration) {
  add_hosts(3);
  add_host("host3", "2");
  add_guest("db", "host0");
  add_host("host4", "2");
  scheduler.run_for(1s);
  ASSERT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host3"));
  ASSERT_EQ(request_grant("host3"), "granted");
  request_grant("host1");
  scheduler.run_for(1s);
  EXPECT_EQ(request_grant("host1"), "granted");
  scheduler.run_for(1s);
  expect_no_change();
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), ::testing::Contains("host4"));
  ASSERT_TRUE(call_on_host(rpc::kEndMaintenance, "host1").ok());
  scheduler.run_for(1s);
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), SizeIs(1));
}

TEST_F(MaintenanceTest, ConcurrentRequestsGetOneGrant) {
  start_cluster();
  EXPECT_EQ(count_concurrent_grants("placement0", "placement0"), 1);
}

TEST_F(MaintenanceTest, TwoLeadersMakeOneGrant) {
  start_cluster();
  fleet.ignore_leader_revisions();
  // The first instance loses its lease, and does not learn of its successor.
  get_store().get_options().watch_lag = {1h, 1h};
  get_store().set_reachable(false);
  start_instance("placement1");
  scheduler.run_for(6s);
  get_store().set_reachable(true);
  ASSERT_TRUE(is_leading("placement0") && is_leading("placement1"));
  // Each instance then reads the record before the other's swap is applied.
  for (auto& [name, instance] : instances) instance.store.get_options().latency = {300ms, 300ms};
  EXPECT_EQ(count_concurrent_grants("placement0", "placement1"), 1);
}

TEST_F(MaintenanceTest, SeesAFailureThatPrecededTheRequest) {
  start_cluster();
  hosts.at("host2").process.pause();
  EXPECT_THAT(request_grant("host1"), HasSubstr("host2 is down"));
}

TEST_F(MaintenanceTest, SeesAVolumeThatTheCatalogLacks) {
  start_cluster();
  get_store().get_options().watch_lag = {1h, 1h};
  ASSERT_EQ(request_grant("host1"), "granted");
  change_volume(get_record("db").id(), [this](proto::VolumeRecord& record) {
    const StoreId store = fleet.get_data().get_hosts().at("host4").stores.front();
    record.mutable_members(2)->set_host("host4");
    record.mutable_members(2)->set_store_id(store.value());
    record.mutable_members(2)->set_replica_id(1);
  });
  scheduler.run_for(100ms);
  EXPECT_THAT(request_grant("host4"), HasSubstr("host1 is in maintenance"));
}

TEST_F(MaintenanceTest, RebootCopiesOnlyChangesEvenUnderANewLeader) {
  rates.change_bytes_per_second = kMiB;
  start_cluster();
  ASSERT_EQ(request_grant("host1"), "granted");
  hosts.at("host1").process.pause();
  scheduler.run_for(3 * kReplacementDelay);
  start_instance("placement0");
  scheduler.run_for(3 * kReplacementDelay);
  EXPECT_EQ(get_status().health(), proto::HEALTH_OK);
  EXPECT_EQ(get_status().maintenance_volume_count(), 1);

  finishes_copies = false;
  hosts.at("host1").process.resume();
  scheduler.run_for(1s);
  EXPECT_EQ(describe_reply(call_on_host(rpc::kEndMaintenance, "host1")), "host1 is catching up");
  EXPECT_THAT(request_grant("host2"), HasSubstr("host1 is catching up"));
  finishes_copies = true;
  scheduler.run_for(1s);
  EXPECT_TRUE(call_on_host(rpc::kEndMaintenance, "host1", true)->is_ready());
  EXPECT_EQ(request_grant("host2"), "granted");
  EXPECT_THAT(list_hosts("db"), ElementsAre("host0", "host1", "host2"));
  EXPECT_LT(get_copied_bytes(), kGiB / 10);
}

TEST_F(MaintenanceTest, HostThatExceedsItsDowntimeIsReplaced) {
  start_cluster();
  proto::StartMaintenanceRequest request = make_request("host1");
  request.set_max_downtime_seconds(60);
  ASSERT_TRUE(call(rpc::kStartMaintenance, request)->is_ready());
  hosts.at("host1").process.pause();
  scheduler.run_for(55s);
  EXPECT_THAT(list_hosts("db"), Contains("host1"));
  scheduler.run_for(15s);
  EXPECT_THAT(list_hosts("db"), Not(Contains("host1")));
  EXPECT_EQ(get_status().health(), proto::HEALTH_DEGRADED);
}

TEST_F(MaintenanceTest, MaxDowntimeAppliesBelowTheReplacementDelayButItsDefaultDoesNot) {
  replacement_delay = 2h;
  start_instance("placement0");
  scheduler.run_for(15s);
  start_cluster(6);
  ASSERT_EQ(request_grant("host1"), "granted");
  stop_host("host1");
  scheduler.run_for(70min);
  EXPECT_THAT(list_hosts("db"), Contains("host1"));
  proto::StartMaintenanceRequest request = make_request("host1");
  request.set_max_downtime_seconds(60);
  ASSERT_TRUE(call(rpc::kStartMaintenance, request).ok());
  scheduler.run_for(30s);
  EXPECT_THAT(list_hosts("db"), Not(Contains("host1")));
}

TEST_F(MaintenanceTest, EndAfterTheMaxDowntimeSuspendsNoRepair) {
  replacement_delay = 2h;
  start_instance("placement0");
  scheduler.run_for(15s);
  start_cluster();
  proto::StartMaintenanceRequest request = make_request("host1");
  request.set_max_downtime_seconds(10);
  ASSERT_EQ(describe_reply(call(rpc::kStartMaintenance, request)), "granted");
  stop_host("host1");
  for (const char* host : {"host3", "host4"}) stop_host(host);  // The repair has no target.
  scheduler.run_for(30s);
  ASSERT_TRUE(call_on_host(rpc::kEndMaintenance, "host1").ok());
  scheduler.run_for(30s);
  ASSERT_THAT(list_hosts("db"), Contains("host1"));
  add_hosts(3);
  scheduler.run_for(60s);
  EXPECT_THAT(list_hosts("db"), Not(Contains("host1")));
}

TEST_F(MaintenanceTest, RepeatedCallsUndoNoLaterCommand) {
  start_cluster();
  proto::StartMaintenanceRequest request = make_request("host1");
  request.set_is_repeated(true);
  EXPECT_TRUE(absl::IsAborted(call(rpc::kStartMaintenance, request).status()));
  EXPECT_TRUE(absl::IsAborted(call_on_host(rpc::kRemoveHost, "host1", true).status()));
  ASSERT_EQ(request_grant("host1"), "granted");
  ASSERT_TRUE(call_on_host(rpc::kEndMaintenance, "host1", true).ok());
  EXPECT_EQ(get_host_status("host1").maintenance(), proto::MAINTENANCE_STATE_GRANTED);
}

TEST_F(MaintenanceTest, RemovalReplacesADeadHostAtOnce) {
  start_cluster();
  hosts.at("host1").process.pause();
  scheduler.run_for(3s);
  EXPECT_FALSE(call_on_host(rpc::kRemoveHost, "host1")->is_ready());
  scheduler.run_for(2s);
  EXPECT_TRUE(call_on_host(rpc::kRemoveHost, "host1", true)->is_ready());
  scheduler.run_for(1s);
  EXPECT_TRUE(call_on_host(rpc::kRemoveHost, "host1")->is_ready());
  EXPECT_THAT(list_hosts("db"), ElementsAre("host0", "host2", "host3"));
  EXPECT_THAT(get_status().hosts(), SizeIs(4));
  EXPECT_EQ(get_status().health(), proto::HEALTH_OK);
}

TEST_F(MaintenanceTest, PlanFollowsASwitchoverThatIsNotRecordedYet) {
  start_cluster();
  ASSERT_TRUE(call_on_volume(rpc::kPrepareMigration, "db", "host1").ok());
  hosts.at("host1").store.get_options().latency = {100ms, 100ms};
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "db", "host1").ok());
  proto::PlanMaintenanceRequest request;
  request.add_hosts("host0");
  EXPECT_THAT(call(rpc::kPlanMaintenance, request)->batches(0).moves(), IsEmpty());
}

TEST_F(MaintenanceTest, PlanFollowsADirectHandoverThatIsNotRecordedYet) {
  start_cluster();
  get_store().get_options().watch_lag = {1s, 1s};
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "db", "host1").ok());
  proto::PlanMaintenanceRequest request;
  request.add_hosts("host1");
  EXPECT_THAT(call(rpc::kPlanMaintenance, request)->batches(0).moves(), SizeIs(1));
}

TEST_F(MaintenanceTest, MigrationInFlightBlocksAGrantAndARemoval) {
  start_cluster();
  add_host("host5", "5");
  hosts.at("host5").process.pause();
  rpc::Channel channel(client.process, "placement",
                       [this] { return client.network.connect("placement0:1", "placement"); });
  proto::MigrateVolumeRequest request;
  request.set_name("db");
  request.set_host("host5");
  channel.call(rpc::kMigrateVolume, request, 50s, [](const auto&) {});
  scheduler.run_for(100ms);
  EXPECT_EQ(request_grant("host5"), "a command is moving it to this host");
  ASSERT_EQ(describe_reply(call_on_host(rpc::kRemoveHost, "host5")),
            "a command is moving it to this host");
  EXPECT_FALSE(get_status().hosts(5).is_safe_to_reboot());
  scheduler.run_for(20s);
  EXPECT_TRUE(call_on_host(rpc::kRemoveHost, "host5", true)->is_ready());
}

TEST_F(MaintenanceTest, AttachBlocksAGrantUntilItsDeadlineEvenAfterItsCallHasFailed) {
  start_cluster();
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "db").ok());
  hosts.at("host4").store.set_reachable(false);
  ASSERT_FALSE(call_on_volume(rpc::kAttachVolume, "db", "host4").ok());
  EXPECT_EQ(request_grant("host4"), "a command is moving it to this host");
  scheduler.run_for(20s);
  EXPECT_EQ(request_grant("host4"), "granted");
}

TEST_F(MaintenanceTest, RetiringHostReceivesNoGuest) {
  start_cluster();
  ASSERT_FALSE(call_on_host(rpc::kRemoveHost, "host1")->is_ready());
  EXPECT_THAT(call_on_volume(rpc::kMigrateVolume, "db", "host1").status().ToString(),
              HasSubstr("is being removed"));
}

TEST_F(MaintenanceTest, RepeatedCommandKeepsTheMaxDowntime) {
  start_cluster();
  proto::StartMaintenanceRequest request = make_request("host1");
  request.set_max_downtime_seconds(7200);
  ASSERT_TRUE(call(rpc::kStartMaintenance, request)->is_ready());
  ASSERT_EQ(request_grant("host1"), "granted");
  const auto record =
      metadata::decode_value<proto::MaintenanceRecord>(etcd.read(metadata::kMaintenanceKey));
  EXPECT_EQ(record->entries(0).max_downtime_seconds(), 7200);
}

TEST_F(MaintenanceTest, GrantLeavesEnoughWitnessesForATakeover) {
  start_cluster(5);
  add_hosts(1, 100 * kGiB);  // The most loaded, so its spare displaces no other.
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "db").ok());
  for (const std::string& host : list_hosts("db", proto::ROLE_SPARE))
    ASSERT_EQ(request_grant(host), "granted");
  request_grant("host1");
  scheduler.run_for(5s);
  EXPECT_THAT(request_grant("host1"), HasSubstr("to attach or recover the volume"));
}

TEST_F(MaintenanceTest, ExcludedMemberDoesNotCount) {
  start_cluster(4);
  change_volume(get_record("db").id(),
                [](auto& record) { record.mutable_members(2)->set_is_excluded(true); });
  EXPECT_THAT(request_grant("host1"), HasSubstr("host2 does not count until"));
}

TEST_F(MaintenanceTest, AttachedSnapshotBlocksTheGrant) {
  start_cluster(6);
  change_volume(get_record("db").id(), [](proto::VolumeRecord& record) {
    record.add_snapshots()->set_name("monday");
    record.mutable_snapshots(0)->add_attached_hosts("host5");
  });
  scheduler.run_for(1s);
  EXPECT_THAT(request_grant("host5"), HasSubstr("snapshot detach db@monday --host host5"));
  change_volume(get_record("db").id(), [](auto& record) { record.clear_snapshots(); });
  scheduler.run_for(1s);
  EXPECT_EQ(request_grant("host5"), "granted");
}

TEST_F(MaintenanceTest, HostWithAGrantRefusesASnapshotsReader) {
  start_cluster(6);
  change_volume(get_record("db").id(),
                [](proto::VolumeRecord& record) { record.add_snapshots()->set_name("monday"); });
  ASSERT_EQ(request_grant("host5"), "granted");
  proto::SnapshotRequest request;
  request.set_name("db");
  request.set_snapshot("monday");
  request.set_host("host5");
  EXPECT_THAT(call(rpc::kAttachSnapshot, request).status().ToString(), HasSubstr("in maintenance"));
  EXPECT_EQ(get_record("db").snapshots(0).attached_hosts_size(), 0);
}

}  // namespace
}  // namespace remora::placement
