#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class GrantFixture : public ServiceFixture {
 protected:
  // Returns "granted", or the risk.
  std::string request_grant(const std::string& host) {
    request.set_host(host);
    const proto::HostReadiness readiness =
        call(rpc::kStartMaintenance, request, leader_name).value();
    return readiness.is_ready() ? "granted" : readiness.control_plane_risk();
  }

  std::vector<std::string> list_safe_hosts() {
    std::vector<std::string> names;
    const proto::ClusterStatus status = call(rpc::kGetClusterStatus, {}, leader_name).value();
    for (const auto& host : status.hosts()) {
      if (host.is_safe_to_reboot()) names.push_back(host.name());
    }
    return names;
  }

  std::vector<std::string> list_condition_messages(const std::string& code) {
    std::vector<std::string> messages;
    const proto::ClusterStatus status = call(rpc::kGetClusterStatus, {}, leader_name).value();
    for (const proto::Condition& condition : status.conditions()) {
      if (condition.code() == code) messages.push_back(condition.message());
    }
    return messages;
  }

  proto::StartMaintenanceRequest request;
  std::string leader_name = "placement0";
};

// host0 to host2 run etcd. host3 and host4 run placement, on addresses other than their own.
class ControlPlaneGuardTest : public GrantFixture {
 protected:
  ControlPlaneGuardTest() {
    add_hosts(6);
    for (const std::string name : {"host0", "host1", "host2"}) {
      control_plane.etcd_members[name + ":2379"] = &hosts.at(name).store;
    }
    control_plane.hosts_by_alias = {{"placement0", "host3"}, {"placement1", "host4"}};
    start_instance("placement0");
    scheduler.run_for(1s);
    start_instance("placement1");
    request.add_placement_endpoints("placement1:1");
  }
};

TEST_F(ControlPlaneGuardTest, KeepsTheQuorumOfEtcd) {
  EXPECT_EQ(request_grant("host0"), "granted");
  EXPECT_EQ(request_grant("host0"), "granted");
  EXPECT_EQ(request_grant("host1"),
            "online etcd members would drop to 1 of 3; host0 is in maintenance");
  EXPECT_EQ(request_grant("host5"), "granted");

  proto::NamedHostRequest end;
  end.set_host("host0");
  ASSERT_TRUE(call(rpc::kEndMaintenance, end).ok());
  hosts.at("host0").store.set_reachable(false);
  EXPECT_EQ(request_grant("host1"),
            "online etcd members would drop to 1 of 3; host0:2379 does not answer");
  hosts.at("host0").store.set_reachable(true);
  EXPECT_EQ(request_grant("host1"), "granted");
}

TEST_F(ControlPlaneGuardTest, GrantsOneOfSeveralConcurrentRequests) {
  rpc::Channel channel(client.process, "placement",
                       [&] { return client.network.connect("placement0:1", "placement"); });
  int grant_count = 0;
  for (const char* host : {"host0", "host1", "host2"}) {
    request.set_host(host);
    channel.call(rpc::kStartMaintenance, request, 5s,
                 [&](const auto& reply) { grant_count += reply.value().is_ready(); });
  }
  scheduler.run_for(6s);
  EXPECT_EQ(grant_count, 1);
}

TEST_F(ControlPlaneGuardTest, KeepsTheLastPlacementInstance) {
  instances.at("placement1").process.pause();
  EXPECT_EQ(request_grant("host3"),
            "online placement instances would drop to 0 of 2; placement1:1 does not answer");
  instances.at("placement1").process.resume();
  EXPECT_EQ(request_grant("host3"), "granted");
  EXPECT_EQ(request_grant("host4"),
            "online placement instances would drop to 0 of 2; host3 is in maintenance");
  request.set_allows_control_plane_outage(true);
  EXPECT_EQ(request_grant("host4"), "granted");
}

TEST_F(ControlPlaneGuardTest, GrantWithoutProbesDoesNotMakeANeededServiceSafeToReboot) {
  request.set_allows_attached_volumes(true);
  for (const char* host : {"host0", "host3", "host5"}) ASSERT_EQ(request_grant(host), "granted");
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host0", "host5"));
  ASSERT_EQ(request_grant("host1"), "granted");
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host5"));
}

TEST_F(ControlPlaneGuardTest, FailureOfAnotherEtcdMemberMakesAGrantUnsafe) {
  ASSERT_EQ(request_grant("host0"), "granted");
  hosts.at("host1").store.set_reachable(false);
  EXPECT_THAT(list_safe_hosts(), testing::IsEmpty());
  EXPECT_THAT(get_status().DebugString(), testing::HasSubstr("do not reboot it: online etcd"));
}

TEST_F(ControlPlaneGuardTest, GrantThatIsUnsafeForAVolumeAndEtcdHasOneCondition) {
  add_guest("db", "host5");
  scheduler.run_for(1s);
  ASSERT_THAT(list_hosts("db"), testing::UnorderedElementsAre("host5", "host0", "host1"));
  ASSERT_EQ(request_grant("host0"), "granted");
  stop_host("host1");
  hosts.at("host1").store.set_reachable(false);
  scheduler.run_for(4s);
  EXPECT_THAT(list_condition_messages("maintenance_unsafe"),
              testing::ElementsAre(testing::ContainsRegex("volume db .* online etcd members")));
}

TEST_F(ControlPlaneGuardTest, StatusExplainsWhyTheHostOfANewLeaderIsNotSafeToReboot) {
  start_instance("placement2");
  instances.at("placement2").process.pause();
  request.add_placement_endpoints("placement2:1");
  ASSERT_EQ(request_grant("host4"), "granted");
  instances.at("placement0").process.crash();
  scheduler.run_for(15s);
  instances.at("placement2").process.resume();
  scheduler.run_for(5s);
  leader_name = "placement1";
  EXPECT_THAT(list_safe_hosts(), testing::IsEmpty());
  EXPECT_THAT(list_condition_messages("host_in_maintenance"),
              testing::ElementsAre(testing::ContainsRegex(
                  "online placement instances .* `remora host maintenance host4`")));
  ASSERT_EQ(request_grant("host4"), "granted");
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host4"));
}

TEST_F(ControlPlaneGuardTest, FailureOfTheStandbyEndsTheLabelOfTheLeadersHost) {
  ASSERT_EQ(request_grant("host3"), "granted");
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host3"));
  instances.at("placement1").process.pause();
  EXPECT_THAT(list_safe_hosts(), testing::IsEmpty());
  instances.at("placement1").process.resume();
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host3"));
}

TEST_F(ControlPlaneGuardTest, StatusWaitsOnceForASilentStandbyAndEtcdMember) {
  ASSERT_EQ(request_grant("host3"), "granted");
  instances.at("placement1").process.pause();
  hosts.at("host1").store.set_reachable(false);
  const Instant start_time = client.process.get_time();
  EXPECT_THAT(list_safe_hosts(), testing::IsEmpty());
  EXPECT_LT(client.process.get_time() - start_time, 3s);  // Simulated time. Each probe takes 2 s.
}

TEST_F(ControlPlaneGuardTest, DrainedHostWithAServiceIsSafeToRebootOnlyWithAGrant) {
  for (const char* host : {"host0", "host1", "host4", "host5"}) drain_host(host);
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host5"));
  EXPECT_EQ(request_grant("host0"), "granted");
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host0", "host5"));
  // The leader cannot know that its only standby is not on host5.
  EXPECT_EQ(request_grant("host3"), "granted");
  EXPECT_THAT(list_safe_hosts(), testing::ElementsAre("host0", "host3"));
}

TEST_F(ControlPlaneGuardTest, FailedEtcdMemberDegradesTheHealthUnlessItsHostHasAGrant) {
  const auto list_messages = [this] {
    scheduler.run_for(3s);
    return list_condition_messages("etcd_member_down");
  };
  EXPECT_THAT(list_messages(), testing::IsEmpty());
  hosts.at("host0").store.set_reachable(false);
  EXPECT_THAT(list_messages(), testing::ElementsAre(testing::HasSubstr("host0:2379")));
  EXPECT_EQ(get_status().health(), proto::HEALTH_DEGRADED);
  hosts.at("host0").store.set_reachable(true);
  ASSERT_EQ(request_grant("host0"), "granted");
  hosts.at("host0").store.set_reachable(false);
  EXPECT_THAT(list_messages(), testing::IsEmpty());
}

TEST_F(ControlPlaneGuardTest, InstanceOfAnEarlierReleaseIsNoStandby) {
  Instance& instance = instances.at("placement1");
  instance.process.crash();
  instance.service.reset();
  instance.process.restart();
  rpc::Server server(instance.process);
  server.add_handler(rpc::kCheckLeader, [](const proto::Empty&, rpc::Responder responder) {
    responder.fail(absl::UnavailableError("the placement service is not the leader"));
  });
  const auto listener =
      instance.network.listen("placement1:1", std::bind_front(&rpc::Server::accept, &server));
  EXPECT_THAT(request_grant("host3"), testing::HasSubstr("placement1:1 cannot lead"));
}

// The only etcd member is on the machine of host1.
class HostAliasTest : public GrantFixture {
 protected:
  void start_service(const std::string& etcd_endpoint,
                     std::map<std::string, std::string> hosts_by_alias) {
    add_hosts(4);
    control_plane.etcd_members[etcd_endpoint] = &hosts.at("host1").store;
    control_plane.hosts_by_alias = std::move(hosts_by_alias);
    start_instance("placement0");
    scheduler.run_for(1s);
  }
};

TEST_F(HostAliasTest, RefusesGrantsIfAnEndpointsHostIsUnknown) {
  start_service("etcd.test:2379", {{"etcd.test", "Host1"}});
  EXPECT_EQ(request_grant("host1"),
            "host_aliases assigns etcd.test:2379 to the unknown host 'Host1'");
  request.set_allows_control_plane_outage(true);
  EXPECT_EQ(request_grant("host1"), "granted");
}

TEST_F(HostAliasTest, RefusesOnlyTheHostWhoseAliasMatchesNoEndpoint) {
  start_service("etcd.test:2379",
                {{"ectd.test", "host1"}, {"placement0", "host2"}, {"unused.test", "host2"}});
  EXPECT_EQ(request_grant("host1"),
            "the host_aliases entry 'ectd.test=host1' matches no endpoint of etcd or placement");
  EXPECT_EQ(request_grant("host2"), "online placement instances would drop to 0 of 1");
  EXPECT_EQ(request_grant("host3"), "granted");
}

TEST_F(HostAliasTest, RefusesAPlacementHostWhoseEtcdAliasMatchesNoEndpoint) {
  start_service("etcd.test:2379",
                {{"ectd.test", "host1"}, {"placement1", "host1"}, {"placement0", "host2"}});
  start_instance("placement1");
  request.add_placement_endpoints("placement1:1");
  EXPECT_EQ(request_grant("host1"),
            "the host_aliases entry 'ectd.test=host1' matches no endpoint of etcd or placement");
  EXPECT_EQ(request_grant("host2"), "granted");
}

TEST_F(HostAliasTest, IgnoresTheSpellingOfAnIp) {
  start_service("[fd00:0:0::a]:2379", {{"fd00::000a", "host1"}});
  EXPECT_EQ(request_grant("host1"), "online etcd members would drop to 0 of 1");
}

TEST_F(HostAliasTest, IgnoresCaseAndBrackets) {
  start_service("[fd00::a]:2379", {{"FD00::A", "host1"}});
  EXPECT_EQ(request_grant("host1"), "online etcd members would drop to 0 of 1");
}

}  // namespace
}  // namespace remora::placement
