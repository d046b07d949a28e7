// Forwarded reads, snapshots and exports pass the barriers and limits of the guest's own reads.
#include "proto/backup.pb.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class RemoteReadTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
    ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
    ASSERT_TRUE(simulation->run_for(1s));
  }

  // The frontend has announced a write that it repeats, and submits it only later.
  void check_wait_for_repeated_write(absl::FunctionRef<void()> start,
                                     absl::FunctionRef<bool()> is_done) {
    Guest& guest = *cluster->find_guest(*volume);
    guest.schedule_device_call([](BlockDevice& device) { device.block_reads(0, kSectorBytes); });
    ASSERT_TRUE(simulation->run_for(1ms));
    start();
    if (cluster->run_until(is_done, 1s))
      return cluster->environment.report_violation("read overtook a repeated write");
    guest.schedule_device_call([](BlockDevice& device) { device.unblock_reads(0, kSectorBytes); });
    EXPECT_TRUE(cluster->run_until(is_done, 100ms));
  }

  Guest& get_destination_guest() { return *first_peer->get_guests().begin()->second; }
};

TEST_P(RemoteReadTest, ForwardedReadWaitsForARepeatedWrite) {
  bool is_done = false;
  check_wait_for_repeated_write(
      [&] {
        get_destination_guest().schedule_request(RequestKind::kRead, {0, 1},
                                                 [&] { is_done = true; });
      },
      [&] { return is_done; });
}

TEST_P(RemoteReadTest, SnapshotWaitsForARepeatedWrite) {
  check_wait_for_repeated_write(
      [&] { simulation->get_snapshot_client().create_snapshots({volume}); },
      [&] { return volume->record.snapshots_size() == 1; });
}

TEST_P(RemoteReadTest, ExportWaitsForARepeatedWrite) {
  Process process(cluster->environment.scheduler, "export");
  SimulatedNetwork network(get_fabric(), process, PeerRole::kAdministrator);
  rpc::HostChannels channels(process, network, [&](const auto&) { return owner->get_address(); });
  const auto channel = channels.share_channel(owner->get_name(),
                                              rpc::Route::to_volume(VolumeId(volume->record.id())));
  proto::ReadTapRequest request;
  request.set_volume_id(volume->record.id());
  bool is_done = false;
  check_wait_for_repeated_write(
      [&] {
        channel->call(rpc::kReadTap, request, 5s,
                      [&](const auto& response) { is_done = response.ok(); });
      },
      [&] { return is_done; });
  process.crash();
}

TEST_P(RemoteReadTest, SourceAndDestinationShareTheIoLimit) {
  static constexpr uint64_t kIops = 100;
  simulation->get_operator().limit_volume(*volume, kIops);
  ASSERT_TRUE(simulation->run_for(1s));
  uint64_t read_count = 0;
  for (Guest* guest : {cluster->find_guest(*volume), &get_destination_guest()}) {
    for (uint64_t index = 0; index < kIops; ++index)
      guest->schedule_request(RequestKind::kRead, {0, 1}, [&] { ++read_count; });
  }
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_LT(read_count, kIops * 13 / 10);  // Allows for the burst and a fast clock.
  EXPECT_TRUE(cluster->run_until([&] { return read_count == 2 * kIops; }, 2s));
}

TEST_P(RemoteReadTest, WaitingReadFollowsTheSwitchover) {
  cluster->find_guest(*volume)->schedule_device_call(
      [](BlockDevice& device) { device.block_reads(0, kSectorBytes); });
  ASSERT_TRUE(simulation->run_for(1ms));
  bool is_done = false;
  get_destination_guest().schedule_request(RequestKind::kRead, {0, 1}, [&] { is_done = true; });
  ASSERT_TRUE(run_command(Command::kMigrate, *first_peer));
  EXPECT_TRUE(cluster->run_until([&] { return is_done; }, 100ms));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RemoteReadTest, testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
