#include "placement/placement_service.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "metadata/event_recorder.h"
#include "placement/fake_cluster.h"

namespace remora::placement {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::SizeIs;

class PlacementServiceTest : public ::testing::Test, protected FakeCluster {
 protected:
  PlacementServiceTest() {
    spdlog::set_level(spdlog::level::err);
    start_instance("placement0");
    scheduler.run_for(100ms);
  }

  // Does not wait for the service to notice the hosts.
  void add_hosts(int count) {
    for (int added_count = 0; added_count < count; ++added_count) {
      add_host(fmt::format("host{}", hosts.size()), std::to_string(hosts.size()));
    }
  }

  absl::Status create_volume(const std::string& name, const std::string& host = "",
                             uint64_t size_bytes = kGiB) {
    proto::CreateVolumeRequest request;
    request.set_name(name);
    request.set_host(host);
    request.set_size_bytes(size_bytes);
    return call(rpc::kCreateVolume, request).status();
  }

  // Calls a method whose request has a volume's name, and possibly a host.
  template <class Request, class Response>
  absl::StatusOr<Response> call_on_volume(const rpc::Method<Request, Response>& method,
                                          const std::string& name, const std::string& host = "") {
    Request request;
    request.set_name(name);
    if constexpr (requires { request.set_host(host); }) request.set_host(host);
    return call(method, request);
  }

  void drain_host(const std::string& host) {
    proto::SetHostDrainingRequest request;
    request.set_host(host);
    request.set_is_draining(true);
    ASSERT_TRUE(call(rpc::kSetHostDraining, request).ok());
  }

  proto::HostStatus get_host_status(const std::string& host) {
    proto::ListHostsRequest request;
    request.set_host(host);
    return call(rpc::kListHosts, request)->hosts(0);
  }

  proto::VolumeRecord get_record(const std::string& name) const {
    const KeyValue entry = etcd.read(metadata::get_volume_name_key(name));
    return read_volume(metadata::decode_value<proto::VolumeName>(entry)->volume_id()).record;
  }

  std::vector<std::string> list_hosts(const std::string& name,
                                      proto::Role role = proto::ROLE_FULL) const {
    const proto::VolumeRecord record = get_record(name);
    std::vector<std::string> names;
    for (const proto::Member& member : record.members()) {
      if (member.role() == role) names.push_back(member.host());
    }
    return names;
  }

  bool is_leading(const std::string& instance) { return call(rpc::kListHosts, {}, instance).ok(); }
  sim::SimulatedKeyValueStore& get_store() { return instances.at("placement0").store; }

  void expect_no_change() {
    const Revision revision = etcd.get_revision();
    scheduler.run_for(60s);
    EXPECT_EQ(etcd.get_revision(), revision);
  }
};

TEST_F(PlacementServiceTest, CommandsSeeNewHostsAndEarlierCommandsDespiteWatchLag) {
  get_store().get_options().watch_lag = {30s, 30s};
  add_hosts(1);
  EXPECT_TRUE(get_host_status("host0").is_up());
  drain_host("host0");
  EXPECT_THAT(create_volume("db", "host0").ToString(), HasSubstr("is draining"));
}

TEST_F(PlacementServiceTest, CreatesThreeFullMembersAndASpare) {
  add_hosts(5);
  ASSERT_TRUE(create_volume("db", "host4").ok());
  EXPECT_THAT(list_hosts("db"), ElementsAre("host4", "host0", "host1"));
  EXPECT_THAT(list_hosts("db", proto::ROLE_SPARE), ElementsAre("host2"));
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
  for (int index = 0; index < 12; ++index) {
    for (const auto& host : list_hosts(std::to_string(index), proto::ROLE_INCOMING))
      ++copy_counts[host];
  }
  EXPECT_THAT(copy_counts,
              ::testing::AllOf(
                  SizeIs(3),
                  ::testing::Each(::testing::Pair(
                      ::testing::_, get_copy_limits(proto::COPY_PURPOSE_DRAIN).per_target_host))));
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
