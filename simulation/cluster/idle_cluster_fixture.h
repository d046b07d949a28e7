#pragma once

#include "simulation/cluster/bit_rot.h"
#include "simulation/cluster/convergence.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {

// The base of scenarios that script every request, fault and command.
class IdleClusterFixture : public ScenarioFixture {
 protected:
  using Hosts = std::initializer_list<Host*>;

  // Leaves an idle volume with three full members, one of them the owner's, and spares on a
  // fourth and a fifth host.
  // Latencies are short and no message is lost, so that the script alone orders the events.
  void start_idle_cluster(size_t host_count) {
    ASSERT_NO_FATAL_FAILURE(start_cluster(host_count, [this](Parameters& parameters) {
      parameters.has_clock_drift &= allows_clock_drift;
      parameters.placement_count = 1;
      parameters.network = {};
      parameters.key_values = {};
      parameters.disk = {};
      parameters.max_iteration_duration = 0us;
      parameters.node.copy_rates = {256 * kMiB, 256 * kMiB};
      parameters.workload.max_sector_count = kSectorsPerBlock;
    }));
    cluster->parameters.workload.is_running = false;
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    owner = &get_owner();
    first_peer = list_hosts(proto::ROLE_FULL).at(0);
    second_peer = list_hosts(proto::ROLE_FULL).at(1);
    if (host_count > kCopyCount) spare = list_hosts(proto::ROLE_SPARE).at(0);
    if (host_count > kCopyCount + 1) second_spare = list_hosts(proto::ROLE_SPARE).at(1);
    ASSERT_TRUE(write_block(*owner));
    ASSERT_TRUE(simulation->run_for(1s));
  }

  NetworkFabric& get_fabric() { return cluster->environment.fabric; }
  void partition_hosts(Hosts first_side, Hosts second_side) {
    for (const Host* first : first_side) {
      for (const Host* second : second_side) {
        get_fabric().block_link(first->get_name(), second->get_name());
        get_fabric().block_link(second->get_name(), first->get_name());
      }
    }
  }
  void reconnect_hosts(const Host& first, const Host& second) {
    get_fabric().unblock_link(first.get_name(), second.get_name());
    get_fabric().unblock_link(second.get_name(), first.get_name());
  }

  // Returns whether `command` succeeded within 5 s.
  bool run_command(Command command, const Host& host) {
    Operator& client = simulation->get_operator();
    client.send_command(command, *volume, host.get_name());
    return cluster->run_until([&] { return client.get_pending_count() == 0; }, 5s) &&
           client.get_last_status().ok();
  }
  // Returns whether a request of the guest on `host` succeeded within `timeout`.
  bool run_request(const Host& host, RequestKind kind, Duration timeout) {
    if (host.get_guests().empty()) return false;
    const uint64_t& count =
        cluster->environment.counters[kind == RequestKind::kRead ? "guest: read" : "guest: write"];
    // A volume may be smaller than a block.
    const SectorRange first_block{
        0, std::min(kSectorsPerBlock, volume->record.size_bytes() / kSectorBytes)};
    host.get_guests().begin()->second->schedule_request(kind, first_block);
    return cluster->run_until([&, initial_count = count] { return count > initial_count; },
                              timeout);
  }
  bool write_block(const Host& host) { return run_request(host, RequestKind::kWrite, 1s); }
  // Does not wait for the result.
  void start_write_of_last_sector(const Host& host) {
    const uint64_t sector_count = volume->record.size_bytes() / kSectorBytes;
    host.get_guests().begin()->second->schedule_request(RequestKind::kWrite,
                                                        {sector_count - 1, sector_count});
  }

  // Flips a bit of the stored data of `block` in the only replica of `host`.
  void corrupt_block(Host& host, BlockIndex block) {
    std::vector<std::byte> data;
    host.get_device().get_store()->get_replicas().at(0)->read_blocks(
        std::span(&block, 1), Sequence(), ReadPriority::kGuest,
        [&](IoError, const BlockData& result) {
          data.assign(result.data.begin(), result.data.end());
        });
    ASSERT_TRUE(cluster->run_until([&] { return !data.empty(); }, 1s));
    host.get_device().mark_damaged();
    DiskImage& image = host.get_device().get_disk().get_image();
    std::vector<std::byte> stored_data(kBlockBytes);
    for (const uint64_t offset : list_attested_offsets(image)) {
      image.read(offset, stored_data);
      if (stored_data == data) image.flip_bit(offset, 0);
    }
  }

  // Disconnects `host` from etcd, so that its watermark does not expose a rollback to the result.
  static StorageSnapshot prepare_rollback(Host& host) {
    host.get_key_values().set_reachable(false);
    return host.get_device().take_snapshot();
  }

  // Makes `target` miss a write. The caller has blocked its links to the other peers, so the fill
  // that the owner then orders stays pending.
  void start_blocked_fill(Host& target) {
    partition_hosts({owner}, {&target});
    ASSERT_TRUE(write_block(*owner));
    get_fabric().reset_streams(owner->get_name(), target.get_name());
    reconnect_hosts(*owner, target);
    ASSERT_TRUE(simulation->run_for(600ms));
  }

  void check_recovery_after_healing() {
    get_fabric().heal_partitions();
    for (const auto& host : cluster->hosts) {
      host->get_key_values().set_reachable(true);
      host->start_daemon();
    }
    EXPECT_TRUE(simulation->check_recovery());
  }

  bool allows_clock_drift = true;
  // The hosts' roles after start_idle_cluster().
  Host* owner = nullptr;
  Host* first_peer = nullptr;
  Host* second_peer = nullptr;
  Host* spare = nullptr;
  Host* second_spare = nullptr;
};

}  // namespace remora::sim
