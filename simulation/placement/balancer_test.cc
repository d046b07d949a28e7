#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::Contains;
using ::testing::SizeIs;

void report_a_third_as_written(FakeCluster& cluster) {
  for (const auto& [name, host] : cluster.hosts) {
    cluster.fleet.set_report_filter(name, [](proto::HostReport& report) {
      for (auto& store : *report.mutable_stores()) {
        store.set_live_bytes(store.live_bytes() / 3);
        store.set_available_bytes(store.capacity_bytes() - store.live_bytes());
      }
      for (uint64_t& bytes : *report.mutable_replica_bytes()) bytes /= 3;
    });
  }
}

class BalancerTest : public ServiceFixture {
 protected:
  static constexpr int kVolumeCount = 48;
  static constexpr uint64_t kCapacityBytes = 100 * kGiB;

  // Fills six hosts to about half, with volumes of 1 to 3 GiB.
  void start_cluster() {
    add_hosts(6, kCapacityBytes);
    for (int index = 0; index < kVolumeCount; ++index) {
      add_guest(std::to_string(index), fmt::format("host{}", index % 6), (1 + index % 3) * kGiB);
    }
    scheduler.run_for(60s);
  }

  void expect_balance() {
    const proto::ClusterStatus status = get_status();
    double mean_bytes = 0;
    for (const auto& host : status.hosts()) mean_bytes += static_cast<double>(host.live_bytes());
    mean_bytes /= status.hosts_size();
    for (const auto& host : status.hosts()) {
      EXPECT_NEAR(host.live_bytes(), mean_bytes, mean_bytes / 10) << host.name();
    }
    expect_no_change();
  }
};

TEST_F(BalancerTest, FillsAddedHostsWithFarCopiesAndStops) {
  start_cluster();
  add_hosts(2, kCapacityBytes);
  scheduler.run_for(60s);
  expect_balance();
  for (int index = 0; index < kVolumeCount; ++index) {
    EXPECT_THAT(list_hosts(std::to_string(index)),
                ::testing::AllOf(SizeIs(3), Contains(fmt::format("host{}", index % 6))));
  }
}

TEST_F(BalancerTest, RelievesHostThatFillsUp) {
  start_cluster();
  for (const char* name : {"a", "b", "c", "d"}) add_guest(name, "host0", 5 * kGiB);
  scheduler.run_for(60s);
  expect_balance();
}

TEST_F(BalancerTest, RelievesAGrowingStoreBeforeTheAdmissionLimit) {
  replacement_delay = 1h;  // No move for the band starts.
  start_instance("placement0");
  scheduler.run_for(5s);
  start_cluster();
  const uint64_t initial_bytes = get_host_status("host0").live_bytes();
  const uint64_t copied_bytes = get_copied_bytes();
  uint64_t added_bytes = (65 * kGiB) - initial_bytes;
  fleet.set_report_filter("host0", [&](proto::HostReport& report) {
    proto::StoreReport& store = *report.mutable_stores(0);
    store.set_live_bytes(store.live_bytes() + added_bytes);
    store.set_available_bytes(store.available_bytes() - added_bytes);
  });
  scheduler.run_for(60s);
  EXPECT_EQ(get_copied_bytes(), copied_bytes);
  for (int second = 0; second < 60; ++second) {
    added_bytes += 100 * kMiB;
    scheduler.run_for(1s);
  }
  EXPECT_LT(get_host_status("host0").live_bytes(), 65 * kGiB);
  fleet.set_report_filter("host0", [](proto::HostReport&) {});
}

TEST_F(BalancerTest, NewLeaderFinishesTheRunningMoves) {
  start_cluster();
  rates.copy_bytes_per_second = kMiB;
  add_hosts(1, kCapacityBytes);
  scheduler.run_for(30s);
  EXPECT_EQ(get_status().copies(proto::COPY_PURPOSE_BALANCE).running_count(),
            get_copy_limits(proto::COPY_PURPOSE_BALANCE).per_target_host);
  const uint32_t replica_count = get_host_status("host6").replica_count();
  start_instance("placement0");
  scheduler.run_for(30s);
  EXPECT_EQ(get_host_status("host6").replica_count(), replica_count);
  expect_no_change();
  rates.copy_bytes_per_second = 1024.0 * kGiB;
  scheduler.run_for(60s);
  expect_balance();
}

TEST_F(BalancerTest, MovesDetachedVolumes) {
  start_cluster();
  for (int index = 0; index < kVolumeCount; ++index) {
    ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, std::to_string(index)).ok());
  }
  add_hosts(1, kCapacityBytes);
  scheduler.run_for(90s);
  expect_balance();
}

TEST_F(BalancerTest, SpreadsReplicasOverStoresAndReplacesOnlyAFailedOnes) {
  add_hosts(3, kCapacityBytes, /*store_count=*/3);
  for (int index = 0; index < 9; ++index) add_guest(std::to_string(index), "host0");
  scheduler.run_for(1s);
  const proto::HostStatus host = get_host_status("host1");
  for (const proto::StoreReport& store : host.stores()) EXPECT_EQ(store.live_bytes(), 3 * kGiB);
  fleet.get_data().fail_store(StoreId(host.stores(0).id()));
  scheduler.run_for(5s);
  EXPECT_EQ(get_copied_bytes(), 3 * kGiB);
  EXPECT_EQ(get_status().degraded_volume_count(), 0);
  expect_no_change();
}

// The only hosts without a copy of "db" are 60% full, and it takes 35% of one.
class EvictionTest : public ServiceFixture {
 protected:
  void start_cluster(uint64_t other_capacity_gib) {
    replacement_delay = 1h;  // No move for the band starts.
    start_instance("placement0");
    scheduler.run_for(5s);
    add_hosts(1, 50 * kGiB);
    add_hosts(2, other_capacity_gib * kGiB);
    add_guest("db", "host1", 35 * kGiB);
    add_hosts(2, 100 * kGiB);
    stop_host("host0");
    for (const auto& [owner, other] : {std::pair("host1", "host2"), std::pair("host2", "host1")}) {
      stop_host(other);
      scheduler.run_for(2s);
      for (int index = 0; index < 6; ++index)
        add_guest(fmt::format("{}-{}", owner, index), owner, 5 * kGiB);
      start_host(other);
      scheduler.run_for(2s);
    }
    start_host("host0");
    scheduler.run_for(30s);
    ASSERT_THAT(list_hosts("db"), Contains("host0"));
    ASSERT_EQ(get_host_status("host3").live_bytes(), 60 * kGiB);
  }

  void fail_first_store() {
    fleet.get_data().fail_store(StoreId(get_host_status("host0").stores(0).id()));
  }

  void expect_replacement() {
    scheduler.run_for(60s);
    EXPECT_THAT(list_hosts("db"), ::testing::AllOf(SizeIs(3), ::testing::Not(Contains("host0"))));
    const uint64_t copied_bytes = get_copied_bytes();
    scheduler.run_for(60s);
    EXPECT_EQ(get_copied_bytes(), copied_bytes);
  }
};

TEST_F(EvictionTest, SmallCopiesMakeRoomForARepair) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(100));
  fail_first_store();
  expect_replacement();
}

TEST_F(EvictionTest, SmallCopiesMakeRoomForADrain) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(100));
  drain_host("host0");
  expect_replacement();
}

TEST_F(EvictionTest, NothingMovesIfTheCopyWouldStillNotFit) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(90));
  const uint64_t copied_bytes = get_copied_bytes();
  drain_host("host0");
  scheduler.run_for(60s);
  EXPECT_EQ(get_copied_bytes(), copied_bytes);
}

// Every store can hold its six thin copies when they are fully written, but not a seventh.
class OvercommitTest : public ServiceFixture {
 protected:
  static constexpr uint64_t kVolumeBytes = 15 * kGiB;

  void SetUp() override {
    add_hosts(6, 100 * kGiB);
    scheduler.run_for(1s);
    for (int index = 0; index < 12; ++index) {
      const std::string host = fmt::format("host{}", index % 6);
      ASSERT_TRUE(create_volume(std::to_string(index), host, kVolumeBytes).ok());
    }
    expect_six_copies_per_host();
    initial_copied_bytes = get_copied_bytes();
  }

  void expect_six_copies_per_host() {
    scheduler.run_for(60s);
    for (const auto& [name, host] : hosts) {
      EXPECT_EQ(get_host_status(name).provisioned_bytes() / kVolumeBytes, 6) << name;
    }
    expect_no_change();
  }

  uint64_t initial_copied_bytes = 0;
};

TEST_F(OvercommitTest, UnevenlyWrittenVolumesCauseNoSeventhCopy) {
  for (const char* name : {"0", "6"}) {
    ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, name, "host0").ok());
  }
  expect_six_copies_per_host();
  EXPECT_EQ(get_copied_bytes() - initial_copied_bytes, 0);
}

TEST_F(OvercommitTest, FarCopyLeavesTheStoreThatAMigrationOvercommits) {
  ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, "0", "host0").ok());
  const std::string destination = list_hosts("0", proto::ROLE_SPARE).at(0);
  ASSERT_TRUE(call_on_volume(rpc::kMigrateVolume, "0", destination).ok());
  expect_six_copies_per_host();
  EXPECT_THAT(list_hosts("0"), Contains(destination));
  EXPECT_EQ(get_copied_bytes() - initial_copied_bytes,
            2 * kVolumeBytes);  // The local copy, and one move.
}

TEST_F(OvercommitTest, MovesOfOneRoundTogetherDoNotOvercommitTheirTarget) {
  report_a_third_as_written(*this);
  for (int index = 0; index < 12; ++index) {
    const std::string host = fmt::format("host{}", index % 6);
    ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, std::to_string(index), host).ok());
  }
  scheduler.run_for(30s);
  finishes_copies = false;
  add_hosts(1, 44 * kGiB);
  ASSERT_TRUE(create_volume("empty", "host6", kVolumeBytes).ok());
  scheduler.run_for(15s);
  EXPECT_EQ(get_host_status("host6").provisioned_bytes(), 2 * kVolumeBytes);
}

// Three hosts leave no other target, and the small copies must make way for a large one.
TEST_F(BalancerTest, CopiesMoveBetweenTheStoresOfAHost) {
  add_hosts(3, kCapacityBytes, /*store_count=*/2);
  report_a_third_as_written(*this);
  for (const char* name : {"0", "1", "2", "3"}) add_guest(name, "host0", 18 * kGiB);
  const auto get_store_id = [this](const std::string& name, const std::string& host) {
    const proto::VolumeRecord record = get_record(name);
    EXPECT_EQ(record.members_size(), kCopyCount);
    return std::ranges::find(record.members(), host, &proto::Member::host)->store_id();
  };
  const char* neighbor = "1";
  for (const char* name : {"2", "3"}) {
    if (get_store_id(name, "host0") == get_store_id("0", "host0")) neighbor = name;
  }
  ASSERT_EQ(get_store_id("0", "host0"), get_store_id(neighbor, "host0"));
  for (const char* name : {"0", neighbor}) {
    ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, name).ok());
    change_volume(get_record(name).id(),
                  [](proto::VolumeRecord& record) { record.set_size_bytes(62 * kGiB); });
    ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, name, "host0").ok());
  }
  scheduler.run_for(120s);
  for (const auto& [name, host] : hosts)
    EXPECT_NE(get_store_id("0", name), get_store_id(neighbor, name));
  expect_no_change();
}

TEST_F(BalancerTest, LeavesAnImbalanceThatOneVolumeCauses) {
  add_hosts(6, kCapacityBytes);
  add_guest("db", "host0", 50 * kGiB);
  scheduler.run_for(60s);
  EXPECT_EQ(get_copied_bytes(), 0);
}

}  // namespace
}  // namespace remora::placement
