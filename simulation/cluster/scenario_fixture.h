#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster/simulation.h"

namespace remora::sim {

// The base of scripted simulations. The parameter is the seed, and any violation fails the test.
class ScenarioFixture : public ::testing::TestWithParam<uint64_t> {
 protected:
  // Starts `host_count` hosts in distinct domains, and one attached volume that has been written.
  void start_cluster(
      size_t host_count, Simulation::ParameterEditor edit_parameters = [](Parameters&) {}) {
    simulation.emplace(GetParam(), spdlog::level::off, [&](Parameters& parameters) {
      parameters.host_count = parameters.domain_count = host_count;
      parameters.volume_count = parameters.max_device_count = 1;
      parameters.max_initial_chunk_count = Parameters().max_initial_chunk_count;
      parameters.host_replacement_delay = 1h;
      parameters.workload.mean_burst_interval = 100ms;
      parameters.workload.kinds = {RequestKind::kRead, RequestKind::kWrite};
      edit_parameters(parameters);
    });
    ASSERT_TRUE(simulation->start_cluster());
    cluster = &simulation->get_cluster();
    volume = cluster->monitor.list_live_volumes().front();
    simulation->attach_volumes();
    ASSERT_TRUE(simulation->run_for(5s));
    ASSERT_GT(get_write_count(), 0);
  }
  static void remove_random_delays(Parameters& parameters) {
    parameters.network = {};
    parameters.key_values = {};
    parameters.disk = {};
    parameters.max_iteration_duration = 0us;
  }

  void TearDown() override {
    const std::string violation = simulation->get_result().violation;
    EXPECT_TRUE(violation.empty()) << "violation: " << violation;
  }

  uint64_t get_write_count() { return cluster->environment.counters["guest: write"]; }
  bool wait_for_write(Duration timeout) {
    return cluster->run_until([&, count = get_write_count()] { return get_write_count() > count; },
                              timeout);
  }
  absl::StatusOr<proto::HostStatistics> fetch_statistics(const Host& host) {
    std::optional<absl::StatusOr<proto::HostStatistics>> statistics;
    host.collect_statistics([&](auto result) { statistics = std::move(result); });
    EXPECT_TRUE(cluster->run_until([&] { return statistics.has_value(); }, 2s));
    return statistics.value_or(absl::DeadlineExceededError(""));
  }

  Host& get_owner() { return cluster->get_host(volume->record.attachment().host()); }
  proto::Role get_role(const Host& host) const {
    const auto& members = volume->record.members();
    const auto member = std::ranges::find(members, host.get_name(), &proto::Member::host);
    return member == members.end() ? proto::ROLE_UNSPECIFIED : member->role();
  }
  // Omits the owner.
  std::vector<Host*> list_hosts(proto::Role role) {
    std::vector<Host*> hosts;
    for (const auto& host : cluster->hosts) {
      if (get_role(*host) == role && host.get() != &get_owner()) hosts.push_back(host.get());
    }
    return hosts;
  }
  // Returns the destination, which has no copy.
  Host& start_migration() {
    Host& destination = *list_hosts(proto::ROLE_UNSPECIFIED).at(0);
    simulation->get_operator().send_command(Command::kMigrate, *volume, destination.get_name());
    return destination;
  }
  void stop_placement() {
    for (const auto& placement : cluster->placements) placement->get_process().crash();
  }
  void start_placement() {
    for (const auto& placement : cluster->placements) placement->start_service();
  }
  // Returns what the device held.
  static StorageSnapshot restart_from_snapshot(Host& host, StorageSnapshot snapshot) {
    host.get_process().crash();
    StorageSnapshot previous = host.get_device().take_snapshot();
    host.get_device().mark_damaged();
    host.get_device().restore_snapshot(std::move(snapshot));
    host.get_key_values().set_reachable(true);
    host.start_daemon();
    return previous;
  }
  void restore_backup(const KeyValueService::Backup& backup) {
    simulation->get_metadata_loss().restore_backup(backup);
  }
  void recover_metadata() {
    MetadataLoss& metadata_loss = simulation->get_metadata_loss();
    metadata_loss.start_recovery();
    ASSERT_TRUE(cluster->run_until([&] { return !metadata_loss.is_pending(); }, 60s));
  }
  void restart_cluster() {
    for (const auto& host : cluster->hosts) host->get_process().crash(CrashKind::kPowerLoss);
    stop_placement();
    for (const auto& host : cluster->hosts) host->start_daemon();
    start_placement();
  }

  std::optional<Simulation> simulation;
  Cluster* cluster = nullptr;
  MonitoredVolume* volume = nullptr;
};

}  // namespace remora::sim
