#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

// Each host has an attached volume.
class FailoverTest : public ::testing::Test, protected FakeCluster {
 protected:
  static constexpr int kHostCount = 200;

  FailoverTest() : FakeCluster(get_test_seed()) {}

  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    start_instance("placement0");
    for (int index = 0; index < kHostCount; ++index) add_host(get_name(index), get_name(index));
    scheduler.run_for(100ms);
    for (int index = 0; index < kHostCount; ++index) {
      proto::CreateVolumeRequest creation;
      creation.set_name(get_name(index));
      creation.set_host(get_name(index));
      creation.set_size_bytes(kGiB);
      ASSERT_TRUE(call(rpc::kCreateVolume, creation).ok());
      proto::AttachVolumeRequest attachment;
      attachment.set_name(creation.name());
      attachment.set_host(creation.host());
      ASSERT_TRUE(call(rpc::kAttachVolume, attachment).ok());
    }
    scheduler.run_for(5s);
    etcd.add_observer([this](const std::vector<KeyValue>& changes) {
      for (const KeyValue& change : changes) {
        if (change.key.starts_with(metadata::kVolumePrefix)) count_record_change(change);
      }
    });
  }

  // An owner's announcement of a new member belongs to the change that added it. It keeps every
  // member, unlike the removal of an unannounced one.
  void count_record_change(const KeyValue& change) {
    const auto record = metadata::decode_value<proto::VolumeRecord>(change).value();
    const proto::VolumeRecord previous = std::exchange(changed_records[change.key], record);
    const auto count_unannounced = [](const proto::VolumeRecord& version) {
      return std::ranges::count_if(version.members(), &proto::Member::is_unannounced);
    };
    const bool is_announcement =
        count_unannounced(record) < count_unannounced(previous) &&
        std::ranges::equal(record.members(), previous.members(), {}, &proto::Member::replica_id,
                           &proto::Member::replica_id);
    record_change_count += is_announcement ? 0 : 1;
  }

  static std::string get_name(int index) { return fmt::format("host{}", index); }

  // Cuts placement0 off from all hosts, and restores one link after the other.
  void cut_links_until(Duration first_delay, Duration interval) {
    for (int index = 0; index < kHostCount; ++index) {
      fabric.block_link("placement0", get_name(index));
      scheduler.schedule(first_delay + index * interval,
                         [=, this] { fabric.unblock_link("placement0", get_name(index)); });
    }
  }

  std::map<std::string, proto::VolumeRecord> changed_records;  // By the volume's key.
  int record_change_count = 0;
};

TEST_F(FailoverTest, NewLeaderChangesNothingWhileItsConnectionsAreStillBeingEstablished) {
  cut_links_until(1900ms, 4ms);
  start_instance("placement0");
  scheduler.run_for(30s);
  EXPECT_EQ(record_change_count, 0);
}

TEST_F(FailoverTest, LeaderChangesFewRecordsWhileItLosesAndRegainsTheFleet) {
  cut_links_until(4s, 4ms);
  scheduler.run_for(30s);
  EXPECT_LT(record_change_count, kHostCount / 10);
}

TEST_F(FailoverTest, LeaderChangesFewRecordsWhileAllHostsAreKilled) {
  for (int index = 0; index < kHostCount; ++index) {
    stop_host(get_name(index * 67 % kHostCount));
    scheduler.run_for(10ms);
  }
  scheduler.run_for(5s);
  EXPECT_LT(record_change_count, kHostCount / 10);
}

TEST_F(FailoverTest, StandbyPlansEveryVolumeOnceElected) {
  start_instance("placement1");
  scheduler.run_for(1s);
  instances.at("placement0").process.crash();
  ASSERT_TRUE(scheduler.run_until([&] { return etcd.read(metadata::kLeaderKey).revision == 0; }));
  scheduler.run_for(20ms);
  EXPECT_EQ(call(rpc::kGetClusterStatus, {}, "placement1")->attached_volume_count(), kHostCount);
  EXPECT_EQ(record_change_count, 0);
}

TEST_F(FailoverTest, StandbyThatCannotReachAHostNeitherActsNorShortensItsDelay) {
  fabric.block_link("placement1", "host1");
  start_instance("placement1");
  scheduler.run_for(3 * kReplacementDelay);
  instances.at("placement0").process.crash();
  scheduler.run_for(kReplacementDelay);
  EXPECT_EQ(record_change_count, 0);
  scheduler.run_for(kReplacementDelay);
  EXPECT_GT(record_change_count, 0);
}

}  // namespace
}  // namespace remora::placement
