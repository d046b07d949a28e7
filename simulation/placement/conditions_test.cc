// The health and its conditions, from a placement service with simulated hosts.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class ConditionsTest : public ServiceFixture {
 protected:
  // As in "host_down host1".
  std::vector<std::string> list_conditions() {
    const proto::ClusterStatus status = get_status();
    std::vector<std::string> conditions;
    for (const proto::Condition& condition : status.conditions()) {
      conditions.push_back(condition.code() + " " + condition.host() + condition.volume());
    }
    return conditions;
  }

  void start_cluster() {
    add_hosts(5, 100 * kGiB);
    add_guest("db", "host0");
    scheduler.run_for(3s);
    ASSERT_THAT(list_hosts("db"), ElementsAre("host0", "host1", "host2"));
    ASSERT_THAT(list_conditions(), IsEmpty());
  }
};

TEST_F(ConditionsTest, EtcdOutageIsCritical) {
  start_cluster();
  get_store().set_reachable(false);
  scheduler.run_for(60s);
  EXPECT_EQ(get_status().health(), proto::HEALTH_CRITICAL);
  EXPECT_THAT(list_conditions(), ElementsAre("etcd_unavailable "));
}

TEST_F(ConditionsTest, AwaitedReportsShowAHostThatHasJustStopped) {
  start_cluster();
  add_hosts(40);
  scheduler.run_for(1s);
  proto::ClusterStatusRequest request;
  request.set_awaits_reports(true);
  stop_host("host1");
  EXPECT_EQ(call(rpc::kGetClusterStatus, request)->degraded_volume_count(), 1);
  hosts.at("host2").process.pause();
  EXPECT_EQ(call(rpc::kGetClusterStatus, request)->critical_volume_count(), 1);
}

TEST_F(ConditionsTest, FullMemberThatIsBehindIsNoOnlineCopy) {
  start_cluster();
  rates.change_bytes_per_second = kMiB;
  finishes_copies = false;
  stop_host("host1");
  scheduler.run_for(3s);
  start_host("host1");
  scheduler.run_for(3s);
  ASSERT_EQ(get_status().health(), proto::HEALTH_DEGRADED);
  EXPECT_EQ(get_status().volumes_at_risk(0).reason(), "host1 is catching up");
  EXPECT_EQ(call(rpc::kListVolumes, {})->volumes(0).online_copies(), 2);
  finishes_copies = true;
  scheduler.run_for(2s);
  EXPECT_EQ(get_status().health(), proto::HEALTH_OK);
}

TEST_F(ConditionsTest, MemberThatTheOwnerCannotReachIsNoOnlineCopy) {
  start_cluster();
  isolated_hosts = {"host1"};
  scheduler.run_for(1s);
  ASSERT_EQ(get_status().health(), proto::HEALTH_DEGRADED);
  EXPECT_EQ(get_status().volumes_at_risk(0).reason(), "host1 is unreachable from the owner, host0");
}

TEST_F(ConditionsTest, DamageOnEveryCopyIsNoCatchUp) {
  start_cluster();
  for (const std::string& host : list_hosts("db")) {
    fleet.set_report_filter(host, [id = get_record("db").id()](proto::HostReport& report) {
      report.add_suspect_volume_ids(id);
      for (auto& volume : *report.mutable_owned_volumes()) {
        for (auto& member : *volume.mutable_members()) member.set_is_complete(false);
      }
    });
  }
  scheduler.run_for(3s);
  EXPECT_THAT(get_status().conditions(0).message(),
              AllOf(HasSubstr("every online copy is damaged"), Not(HasSubstr("catching up"))));
  EXPECT_THAT(call_on_volume(rpc::kShowVolume, "db")->wait_reason(), HasSubstr("damaged"));
}

TEST_F(ConditionsTest, MigrationKeepsTheHealth) {
  start_cluster();
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "db", "host4").ok());
  for (int count = 0; count < 1000; ++count) {
    ASSERT_THAT(list_conditions(), IsEmpty());
    scheduler.run_for(3ms);
  }
}

TEST_F(ConditionsTest, DeadOwnerIsCriticalEvenWithThreeOtherCopies) {
  start_cluster();
  finishes_copies = false;
  scheduler.run_for(1s);
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "db", "host4").ok());
  scheduler.run_for(1s);
  stop_host("host4");
  scheduler.run_for(1s);
  ASSERT_EQ(get_status().health(), proto::HEALTH_CRITICAL);
  EXPECT_THAT(list_conditions(), ElementsAre("volume_owner_down db", "host_down host4"));
  EXPECT_TRUE(get_status().volumes_at_risk(0).is_stalled());
}

TEST_F(ConditionsTest, VolumeThatItsOwnerDoesNotReportIsUnknown) {
  start_cluster();
  fleet.set_report_filter("host0", [](proto::HostReport& report) { report.clear_owned_volumes(); });
  scheduler.run_for(3s);
  EXPECT_THAT(list_conditions(), ElementsAre("volume_state_unknown db"));
}

TEST_F(ConditionsTest, DestinationThatStopsBeforeRecordingTheHandoverIsTheOwner) {
  start_cluster();
  ASSERT_TRUE(call_on_volume(rpc::kPrepareMigration, "db", "host4").ok());
  fleet.set_report_filter("host0", [](proto::HostReport& report) { report.clear_owned_volumes(); });
  stop_host("host4");
  scheduler.run_for(3s);
  EXPECT_THAT(list_conditions(), ElementsAre("volume_owner_down db", "host_down host4"));
  EXPECT_THAT(get_status().conditions(0).message(), HasSubstr("host host4, is down"));
}

TEST_F(ConditionsTest, SwitchoverIsNoConditionBeforeTheFourthCopyIsReportedComplete) {
  start_cluster();
  fleet.set_report_filter("host0", [](proto::HostReport& report) {
    auto& members = *report.mutable_owned_volumes(0)->mutable_members();
    if (members.size() == 5) members.rbegin()->set_is_complete(false);
  });
  ASSERT_TRUE(call_on_volume(rpc::kPrepareMigration, "db", "host4").ok());
  ASSERT_TRUE(scheduler.run_until([&] { return list_hosts("db").size() == 4; }));
  scheduler.run_for(1s);
  fleet.set_report_filter("host0", [](proto::HostReport& report) { report.clear_owned_volumes(); });
  scheduler.run_for(1s);
  EXPECT_THAT(list_conditions(), IsEmpty());
}

TEST_F(ConditionsTest, WaitingTakeoverNamesItsMembersAndRemedies) {
  start_cluster();
  const proto::Member member = get_record("db").members(1);
  stop_host("host1");
  fleet.set_report_filter("host0", [member](proto::HostReport& report) {
    report.mutable_owned_volumes(0)->add_awaited_replica_ids(member.replica_id());
  });
  scheduler.run_for(1s);
  const proto::ClusterStatus::VolumeAtRisk volume = get_status().volumes_at_risk(0);
  EXPECT_TRUE(volume.is_stalled());
  EXPECT_THAT(volume.reason(),
              AllOf(HasSubstr(fmt::format("host1 (store {:016x}) is down", member.store_id())),
                    HasSubstr("host remove host1"), HasSubstr("volume salvage")));
}

TEST_F(ConditionsTest, StoreIsReportedBeforeItRefusesWrites) {
  add_hosts(3, 100 * kGiB);
  ASSERT_TRUE(create_volume("logs", "host0", 14 * kGiB).ok());
  add_guest("db", "host0", 82 * kGiB);
  scheduler.run_for(1s);
  EXPECT_EQ(get_status().health(), proto::HEALTH_DEGRADED);
  EXPECT_THAT(list_conditions(), Contains("store_space_low host1"));
  EXPECT_EQ(get_status().hosts(0).provisioned_bytes(), 96 * kGiB);
  ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, "logs", "host0").ok());
  scheduler.run_for(1s);
  EXPECT_EQ(get_status().health(), proto::HEALTH_CRITICAL);
  EXPECT_THAT(list_conditions(), Contains("store_nearly_full host1"));
}

TEST_F(ConditionsTest, FullFileSystemIsNamed) {
  start_cluster();
  fleet.set_report_filter("host4", [](proto::HostReport& report) {
    report.mutable_stores(0)->set_is_file_system_full(true);
  });
  scheduler.run_for(1s);
  ASSERT_THAT(list_conditions(), ElementsAre("store_nearly_full host4"));
  EXPECT_THAT(get_status().conditions(0).message(), HasSubstr("ENOSPC"));
}

TEST_F(ConditionsTest, UnresponsiveStoreIsNamedAndGetsNothingUntilItRecovers) {
  start_cluster();
  fleet.set_report_filter("host0", [](proto::HostReport& report) {
    report.mutable_stores(0)->set_is_unresponsive(true);
  });
  scheduler.run_for(2 * kReplacementDelay);
  EXPECT_THAT(list_conditions(), ElementsAre("store_unresponsive host0"));
  EXPECT_THAT(list_hosts("db"), Not(Contains("host0")));
  EXPECT_THAT(create_volume("new", "host0").ToString(), HasSubstr("unresponsive store"));
  const Revision revision = read_volume(get_record("db").id()).revision;
  scheduler.run_for(120s);
  EXPECT_EQ(read_volume(get_record("db").id()).revision, revision);

  fleet.set_report_filter("host0", nullptr);
  scheduler.run_for(3s);
  EXPECT_THAT(list_conditions(), IsEmpty());
  EXPECT_THAT(list_hosts("db"), Contains("host0"));
}

TEST_F(ConditionsTest, GrantIsNoLongerSafeAfterAnotherHostFails) {
  start_cluster();
  proto::StartMaintenanceRequest request;
  request.set_host("host1");
  ASSERT_TRUE(call(rpc::kStartMaintenance, request)->is_ready());
  EXPECT_TRUE(get_status().hosts(1).is_safe_to_reboot());
  EXPECT_FALSE(get_status().hosts(2).is_safe_to_reboot());
  stop_host("host2");
  scheduler.run_for(1s);
  EXPECT_FALSE(get_status().hosts(1).is_safe_to_reboot());
  EXPECT_THAT(list_conditions(), Contains("maintenance_unsafe host1"));
}

}  // namespace
}  // namespace remora::placement
