// What guests and peers observe while a host stops cleanly and starts again.
#include "metadata/volume_records.h"
#include "replication/protocol/wire.h"
#include "simulation/cluster/host_client.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

class PlannedRestartTest : public ScenarioFixture {
 protected:
  // Without injected latencies and losses, so that only the scripted delays are long.
  void start_writing_cluster(size_t host_count) {
    start_cluster(host_count, [](Parameters& parameters) {
      parameters.network = {};
      parameters.key_values = {};
      parameters.disk = {};
      parameters.workload.mean_burst_interval = 2ms;
      parameters.workload.kinds = {RequestKind::kWrite};
      parameters.workload.max_sector_count = 8;
    });
  }
  static void set_disk_latency(Host& host, Duration latency) {
    host.get_device().get_disk().get_options().latency = {latency, latency};
  }
  bool wait_until_store_closes(Host& host, Duration timeout = 10s) {
    return cluster->run_until([&] { return host.get_device().get_store() == nullptr; }, timeout);
  }
  bool wait_until_stopped(Host& host) {
    return cluster->run_until([&] { return host.get_process().is_crashed(); }, 10s);
  }
  void check_recovery(Host& host) {
    host.get_device().get_disk().get_options() = {};
    cluster->parameters.workload.is_running = false;
    host.start_daemon();
    EXPECT_TRUE(simulation->check_recovery());
  }

  HostClient& connect_client(const Host& host, PeerRole role) {
    return client_.emplace(cluster->environment, host, role);
  }

  std::optional<absl::Status> reply_status;

 private:
  std::optional<HostClient> client_;
};

TEST_P(PlannedRestartTest, GuestWritesWhileASlowStoreCloses) {
  ASSERT_NO_FATAL_FAILURE(start_writing_cluster(4));
  Host& owner = get_owner();
  set_disk_latency(owner, 1s);
  owner.shut_down_daemon();
  ASSERT_TRUE(wait_until_store_closes(owner));
  ASSERT_TRUE(simulation->run_for(500ms));
  EXPECT_TRUE(wait_for_write(100ms));
  ASSERT_TRUE(wait_until_stopped(owner));
  check_recovery(owner);
}

TEST_P(PlannedRestartTest, GuestWaitsNeitherForALeaseNorForASlowStore) {
  ASSERT_NO_FATAL_FAILURE(start_writing_cluster(4));
  Host& owner = get_owner();
  owner.shut_down_daemon();
  ASSERT_TRUE(wait_until_stopped(owner));
  set_disk_latency(owner, 1s);
  owner.start_daemon();
  EXPECT_TRUE(wait_for_write(50ms));
  check_recovery(owner);
}

TEST_P(PlannedRestartTest, GuestWithoutASpareContinuesAsSoonAsTheStoreOpens) {
  ASSERT_NO_FATAL_FAILURE(start_writing_cluster(3));
  Host& owner = get_owner();
  owner.shut_down_daemon();
  ASSERT_TRUE(wait_until_stopped(owner));
  set_disk_latency(owner, 4ms);
  owner.start_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return owner.is_in_service(); }, 1s));
  set_disk_latency(owner, 100us);
  EXPECT_TRUE(wait_for_write(50ms));
  check_recovery(owner);
}

// The read's completion must not use the member, which the stop has destroyed.
TEST_P(PlannedRestartTest, ReadThatOutlastsItsMemberFails) {
  ASSERT_NO_FATAL_FAILURE(start_writing_cluster(4));
  Host& host = *list_hosts(proto::ROLE_FULL).at(0);
  const proto::Member member =
      *std::ranges::find(volume->record.members(), host.get_name(), &proto::Member::host);
  const ReadRequest request{
      {decode_address(metadata::make_replica_address(VolumeId(volume->record.id()), member)),
       Epoch(volume->record.epoch()), Sequence()},
      {.block_count = 1}};
  get_owner().get_guests().begin()->second->schedule_request(RequestKind::kWrite, {0, 1});
  cluster->parameters.workload.is_running = false;
  ASSERT_TRUE(simulation->run_for(30s));

  // The read outlasts the checkpoint's timeout, and completes while the store closes.
  set_disk_latency(host, 6s);
  connect_client(host, PeerRole::kHost)
      .channel.call_raw(
          rpc::kRead, {view_struct(request), {}}, rpc::kNoTimeout,
          [this](const absl::Status& status, rpc::Payload) { reply_status = status; });
  host.shut_down_daemon();
  ASSERT_TRUE(simulation->run_for(1s));
  ASSERT_FALSE(reply_status.has_value());
  // The member ends just before the store closes, so its failure may reach the client first.
  ASSERT_TRUE(cluster->run_until([&] { return reply_status.has_value(); }, 10s));
  ASSERT_TRUE(wait_until_store_closes(host, 5ms));
  ASSERT_TRUE(wait_until_stopped(host));
  EXPECT_FALSE(reply_status.value_or(absl::OkStatus()).ok());
  check_recovery(host);
}

// A recovery of the metadata would take the replicas that an inventory omits for lost.
TEST_P(PlannedRestartTest, HostRefusesAnInventoryOnceItsStoresClose) {
  ASSERT_NO_FATAL_FAILURE(start_writing_cluster(4));
  Host& host = *list_hosts(proto::ROLE_FULL).at(0);
  set_disk_latency(host, 1s);
  host.shut_down_daemon();
  ASSERT_TRUE(wait_until_store_closes(host));
  connect_client(host, PeerRole::kAdministrator)
      .channel.call(rpc::kGetInventory, {}, rpc::kNoTimeout,
                    [this](const auto& inventory) { reply_status = inventory.status(); });
  ASSERT_TRUE(wait_until_stopped(host));
  if (reply_status.value_or(absl::OkStatus()).ok()) {
    cluster->environment.report_violation("inventory without the closed stores");
  }
  check_recovery(host);
}

INSTANTIATE_TEST_SUITE_P(Seed, PlannedRestartTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
