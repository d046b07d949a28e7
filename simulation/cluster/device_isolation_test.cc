// A guest's latency in simulated time while a part of its local store is slow, hung or full.
#include <gmock/gmock.h>

#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

using testing::ElementsAre;

constexpr int64_t kMaxLatencyUs = 20'000;

class DeviceIsolationTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_cluster(5, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.min_device_count = parameters.max_device_count = 2;
      parameters.store = {.is_thin = false, .segment_bytes = kMiB};
      parameters.disk_bytes = 512 * kMiB;
    }));
    cluster->parameters.workload.is_running = false;
    device = get_owner().find_device(StoreId(list_local_members().at(0).store_id()));
    ASSERT_TRUE(simulation->run_for(1s));
    measure_max_latency_us(200ms);
  }

  // Sends 200 reads and writes a second, of 512 bytes to 256 KiB at any sector, open loop.
  int64_t measure_max_latency_us(Duration duration) {
    Scheduler& scheduler = cluster->environment.scheduler;
    Random& random = scheduler.get_random();
    Guest& guest = *cluster->find_guest(*volume);
    const uint64_t sector_count = volume->record.size_bytes() / kSectorBytes;
    max_latency_ = {};
    for (; duration > 0s; duration -= 5ms) {
      const uint64_t count = std::min(sector_count, random.draw_log_uniform(1, 512));
      const uint64_t begin = random.draw_integer(0, sector_count - count);
      guest.schedule_request(
          random.draw_element({RequestKind::kRead, RequestKind::kWrite}), {begin, begin + count},
          [this, &scheduler, start_time = scheduler.get_time()] {
            max_latency_ = std::max(max_latency_, scheduler.get_time() - start_time);
          });
      if (!simulation->run_for(5ms)) break;
      for (const proto::Member& member : list_local_members()) {
        local_replica_ids.insert(member.replica_id());
      }
    }
    EXPECT_TRUE(cluster->run_until([&] { return guest.is_idle(); }, 1s));
    return max_latency_ / 1us;
  }

  std::vector<proto::Member> list_local_members() {
    std::vector<proto::Member> members;
    for (const proto::Member& member : volume->record.members()) {
      if (member.host() == get_owner().get_name()) members.push_back(member);
    }
    return members;
  }

  std::vector<std::string> list_reported_paths(bool (proto::StoreReport::*has_condition)() const) {
    std::vector<std::string> paths;
    for (const proto::StoreReport& report : get_owner().make_store_reports()) {
      if ((report.*has_condition)()) paths.push_back(report.path());
    }
    return paths;
  }

  Device* device = nullptr;              // Of the owner's replica.
  std::set<uint64_t> local_replica_ids;  // All that the volume has listed under load.

 private:
  Duration max_latency_{};
};

TEST_P(DeviceIsolationTest, DiskAnswersAfter200Milliseconds) {
  device->get_disk().get_options().latency = {200ms, 200ms};
  EXPECT_LE(measure_max_latency_us(12s), kMaxLatencyUs);
  device->get_disk().get_options() = {};
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceIsolationTest, DiskAllows20Iops) {
  device->get_disk().get_options().operation_time = 50ms;
  EXPECT_LE(measure_max_latency_us(12s), kMaxLatencyUs);
  device->get_disk().get_options() = {};
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceIsolationTest, DiskHangsForAMinute) {
  device->get_disk().set_hung(true);
  EXPECT_LE(measure_max_latency_us(60s), kMaxLatencyUs);
  EXPECT_THAT(list_reported_paths(&proto::StoreReport::is_unresponsive),
              ElementsAre(device->get_path()));
  EXPECT_EQ(local_replica_ids.size(), 1);
  device->get_disk().set_hung(false);
  EXPECT_LE(measure_max_latency_us(3s), kMaxLatencyUs);
  EXPECT_THAT(list_reported_paths(&proto::StoreReport::is_unresponsive), ElementsAre());
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceIsolationTest, ReadsAreLocalOnceAHungDeviceIsReplaced) {
  const uint64_t hung_store_id = list_local_members().at(0).store_id();
  device->get_disk().set_hung(true);
  measure_max_latency_us(1s);
  ASSERT_TRUE(simulation->run_for(cluster->parameters.host_replacement_delay + 5min));
  ASSERT_EQ(list_local_members().size(), 1);
  ASSERT_NE(list_local_members().at(0).store_id(), hung_store_id);
  const auto count_remote_reads = [&] {
    return fetch_statistics(get_owner())->attachments(0).remote_read_count();
  };
  const uint64_t initial_count = count_remote_reads();
  measure_max_latency_us(1s);
  EXPECT_EQ(count_remote_reads(), initial_count);
}

TEST_P(DeviceIsolationTest, MapIsFrozen) {
  device->get_map_state().is_frozen = true;
  EXPECT_LE(measure_max_latency_us(25s), kMaxLatencyUs);
  EXPECT_THAT(list_reported_paths(&proto::StoreReport::is_unresponsive),
              ElementsAre(device->get_path()));
  device->get_map_state().is_frozen = false;
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceIsolationTest, FileSystemOfTheMapIsFull) {
  device->get_map_state().is_full = true;
  EXPECT_LE(measure_max_latency_us(8s), kMaxLatencyUs);
  EXPECT_THAT(list_reported_paths(&proto::StoreReport::is_file_system_full),
              ElementsAre(device->get_path()));
  device->get_map_state().is_full = false;
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DeviceIsolationTest, FormatOfACorruptStoreHangs) {
  measure_max_latency_us(4s);
  device->get_map_state().is_frozen = true;
  device->mark_damaged();
  Host& owner = get_owner();
  for (const auto& host : cluster->hosts) host->get_process().crash();
  ++device->get_map_state().rows.begin()->second.back();
  // Every replica is now unconfirmed, so the takeover waits for a store that may still answer.
  restart_cluster();
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_TRUE(owner.find_store_failure("is being formatted").has_value());
  ASSERT_NE(cluster->find_guest(*volume), nullptr) << "the takeover has not finished";
  EXPECT_LE(measure_max_latency_us(3s), kMaxLatencyUs);
  device->get_map_state().is_frozen = false;
  EXPECT_TRUE(simulation->check_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seed, DeviceIsolationTest, ::testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
