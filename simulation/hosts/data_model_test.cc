#include "simulation/hosts/data_model.h"

#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "simulation/hosts/invariants.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora::fleet {
namespace {

using proto::ROLE_FULL;
using proto::ROLE_INCOMING;
using proto::ROLE_SPARE;
using ::testing::HasSubstr;

constexpr uint64_t kVolumeBytes = 1000 * kMiB;

absl::Status check_convergence(const DataModel& data) {
  absl::Status status;
  for (const VolumeId id : data.get_volumes()) status.Update(check_volume_convergence(data, id));
  for (const auto& [name, host] : data.get_hosts())
    status.Update(check_host_convergence(data, name));
  return status;
}

// Hosts 0 to 5 have their own domains, and host 6 shares that of host 0.
class DataModelTest : public ::testing::Test {
 protected:
  using Members = std::vector<std::pair<int, proto::Role>>;  // Host index and role.

  DataModelTest() {
    for (int index = 0; index < 7; ++index) {
      data.add_host(get_name(index), std::to_string(index % 6), 1, 100 * kVolumeBytes);
      data.set_host_online(get_name(index), true);
    }
  }

  static std::string get_name(int index) { return fmt::format("host{}", index); }
  static ReplicaId get_replica_id(uint64_t volume, int host) {
    return ReplicaId(volume * 10 + host);
  }

  // The guest is on host 0.
  static proto::VolumeRecord make_record(uint64_t id, const Members& members) {
    proto::VolumeRecord record;
    record.set_id(id);
    record.set_size_bytes(kVolumeBytes);
    record.mutable_attachment()->set_host(get_name(0));
    for (const auto& [host, role] : members) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(get_replica_id(id, host).value());
      member.set_host(get_name(host));
      member.set_store_id(host + 1);
      member.set_role(role);
    }
    return record;
  }

  void put_volume(uint64_t id, const Members& members) {
    ASSERT_TRUE(etcd.execute({.puts = {{metadata::get_volume_key(VolumeId(id)),
                                        metadata::encode_value(make_record(id, members))}}})
                    .ok());
    scheduler.run_for(10ms);
  }

  double measure_fill_seconds(uint64_t volume, int host) {
    const Duration start_time = scheduler.get_time();
    EXPECT_TRUE(scheduler.run_until(
        [&] { return data.find_replica(get_replica_id(volume, host))->missing_bytes == 0; }));
    return convert_to_seconds(scheduler.get_time() - start_time);
  }

  absl::Status check_change(const Members& previous, const Members& current) const {
    return check_record_change(data, make_record(1, previous), make_record(1, current));
  }

  const Members converged_members = {
      {0, ROLE_FULL}, {1, ROLE_FULL}, {2, ROLE_FULL}, {3, ROLE_SPARE}, {5, ROLE_SPARE}};
  const Members normal_members = {{0, ROLE_FULL}, {1, ROLE_FULL}, {2, ROLE_FULL}, {3, ROLE_SPARE}};
  sim::Scheduler scheduler{1};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "model"};
  sim::SimulatedKeyValueStore key_values{etcd, process};
  DataModel data{process,
                 key_values,
                 {.copy_bytes_per_second = 100 * kMiB, .change_bytes_per_second = kMiB},
                 {[](const auto*, const auto&) {}, [](const auto&) {}}};
};

TEST_F(DataModelTest, FillsShareTheRateOfTheirTarget) {
  put_volume(1, {{0, ROLE_FULL}, {1, ROLE_FULL}, {2, ROLE_FULL}, {5, ROLE_INCOMING}});
  put_volume(2, {{0, ROLE_FULL}, {3, ROLE_FULL}, {4, ROLE_FULL}, {5, ROLE_INCOMING}});
  EXPECT_NEAR(measure_fill_seconds(2, 5), 20, 0.1);
  EXPECT_EQ(data.get_copied_bytes(), 2 * kVolumeBytes);
  EXPECT_EQ(data.get_store(StoreId(6)).live_bytes, 2 * kVolumeBytes);
}

TEST_F(DataModelTest, FillsShareTheRateOfTheirSourceAndSkipTheOwner) {
  put_volume(1, {{0, ROLE_FULL}, {1, ROLE_FULL}, {4, ROLE_INCOMING}});
  put_volume(2, {{0, ROLE_FULL}, {1, ROLE_FULL}, {5, ROLE_INCOMING}});
  EXPECT_NEAR(measure_fill_seconds(2, 5), 20, 0.1);
}

TEST_F(DataModelTest, ReturningHostCopiesOnlyWhatChanged) {
  put_volume(1, converged_members);
  data.set_host_online("host1", false);
  data.set_host_online("host3", false);
  scheduler.run_for(50s);
  data.set_host_online("host1", true);
  data.set_host_online("host3", true);
  EXPECT_THAT(check_convergence(data).ToString(), HasSubstr("three online copies"));
  EXPECT_NEAR(measure_fill_seconds(1, 1), 0.5, 0.1);
  EXPECT_EQ(data.get_copied_bytes(), 50 * kMiB);
  EXPECT_EQ(data.get_store(StoreId(2)).live_bytes, kVolumeBytes);
  EXPECT_TRUE(check_convergence(data).ok());
}

TEST_F(DataModelTest, NoFillRunsWithoutAnOwner) {
  data.set_host_online("host0", false);
  put_volume(1, {{1, ROLE_FULL}, {2, ROLE_FULL}, {3, ROLE_INCOMING}});
  scheduler.run_for(20s);
  EXPECT_EQ(data.get_copied_bytes(), 0);
}

TEST_F(DataModelTest, RecordCheckDetectsUnsafeChanges) {
  scheduler.run_for(10s);
  Members members = normal_members;
  members.emplace_back(6, ROLE_FULL);
  EXPECT_TRUE(check_change(members, normal_members).ok());
  EXPECT_THAT(check_change(members, {{0, ROLE_FULL}, {1, ROLE_FULL}, {6, ROLE_FULL}}).ToString(),
              HasSubstr("last three domains"));
  EXPECT_THAT(check_change(normal_members, {{0, ROLE_FULL}, {1, ROLE_FULL}}).ToString(),
              HasSubstr("last three copies"));
  EXPECT_THAT(check_change(members, {{0, ROLE_FULL}, {1, ROLE_FULL}, {1, ROLE_FULL}}).ToString(),
              HasSubstr("last three copies"));
}

TEST_F(DataModelTest, StoppedHostCheckCountsOnlineCopiesAndMembers) {
  put_volume(1, normal_members);
  data.set_host_online("host1", false);
  EXPECT_TRUE(check_stopped_host(data, "host1", 2).ok());
  EXPECT_THAT(check_stopped_host(data, "host1", 3).ToString(), HasSubstr("2 online copies"));
  data.set_host_online("host3", false);
  EXPECT_THAT(check_stopped_host(data, "host3", 2).ToString(), HasSubstr("2 online members"));
}

TEST_F(DataModelTest, ConvergenceCheckDetectsEachDeviation) {
  put_volume(1, {{1, ROLE_FULL}, {2, ROLE_FULL}, {4, ROLE_FULL}, {3, ROLE_SPARE}, {5, ROLE_SPARE}});
  EXPECT_THAT(check_convergence(data).ToString(), HasSubstr("no local copy"));
  put_volume(1, {{0, ROLE_FULL}, {1, ROLE_FULL}, {2, ROLE_FULL}, {6, ROLE_SPARE}, {5, ROLE_SPARE}});
  EXPECT_THAT(check_convergence(data).ToString(), HasSubstr("lacks a spare on host3"));
  put_volume(1, converged_members);
  EXPECT_THAT(check_convergence(data).ToString(), HasSubstr("unlisted replica"));
  data.delete_replica(get_replica_id(1, 4));
  data.delete_replica(get_replica_id(1, 6));
  EXPECT_TRUE(check_convergence(data).ok());
}

}  // namespace
}  // namespace remora::fleet
