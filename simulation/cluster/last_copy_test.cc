// Reads and deletions while the only intact or reachable copy of a write is on one host.
#include <gtest/gtest-spi.h>

#include "simulation/cluster/bit_rot.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class LastCopyTest : public IdleClusterFixture {
 protected:
  static Replica& get_replica(Host& host) {
    return *host.get_device().get_store()->get_replicas().at(0);
  }
  static void corrupt_all_blocks(Host& host) {
    host.get_device().mark_damaged();
    DiskImage& image = host.get_device().get_disk().get_image();
    for (const uint64_t offset : list_attested_offsets(image)) image.flip_bit(offset, 0);
  }
  // Sends the last request of a `volume salvage` that has copied the writes through `end_sequence`.
  void finish_salvage(Sequence end_sequence) {
    PlacementInstance& placement = *cluster->placements.at(0);
    Process process(cluster->environment.scheduler, "client");
    SimulatedNetwork network(get_fabric(), process, PeerRole::kAdministrator);
    const std::string name = "placement";  // Of its certificate.
    rpc::Channel channel(process, name,
                         [&] { return network.connect(placement.get_address(), name); });
    proto::VolumeRecord record = volume->record;
    record.set_committed_sequence(end_sequence.value());
    std::optional<absl::Status> status;
    channel.call(rpc::kFinishSalvage, record, 5s,
                 [&](const auto& result) { status = result.status(); });
    ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 10s));
    ASSERT_EQ(status, absl::OkStatus());
  }
};

TEST_P(LastCopyTest, ReadOfADamagedBlockRejectsAnOlderVersionOnASpare) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  stop_placement();  // It would promote the spare.
  partition_hosts({owner}, {first_peer});
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(500ms));
  partition_hosts({owner}, {spare});
  reconnect_hosts(*owner, *first_peer);
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(1500ms));

  partition_hosts({owner, second_peer}, {first_peer});
  get_fabric().reset_streams(owner->get_name(), spare->get_name());
  reconnect_hosts(*owner, *spare);
  for (Host* host : {owner, second_peer}) corrupt_all_blocks(*host);
  EXPECT_FALSE(run_request(*owner, RequestKind::kRead, 5s));
  EXPECT_FALSE(get_replica(*owner).get_damaged_blocks().empty());

  get_fabric().heal_partitions();
  EXPECT_TRUE(cluster->run_until([&] { return cluster->find_guest(*volume)->is_idle(); }, 30s));
}

TEST_P(LastCopyTest, MergedReadCombinesCopiesThatAreDamagedInDifferentBlocks) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
  const SectorRange sectors{0, 3 * kSectorsPerBlock};
  Guest& guest = *cluster->find_guest(*volume);
  const auto complete_request = [&](RequestKind kind, SectorRange range) {
    guest.schedule_request(kind, range);
    return simulation->run_for(10s) && guest.is_idle();
  };
  ASSERT_TRUE(complete_request(RequestKind::kWrite, sectors));
  // A draining host takes a spare while writes wait, but no copy.
  for (const auto& host : cluster->hosts) {
    if (get_role(*host) != proto::ROLE_FULL)
      simulation->get_operator().set_draining(host->get_name(), true);
  }
  ASSERT_TRUE(simulation->run_for(2s));
  for (Host* host : {owner, first_peer, second_peer}) host->get_device().set_full(true);
  ASSERT_TRUE(simulation->run_for(3s));
  ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 10s));  // Only spares hold block 0.

  ASSERT_NO_FATAL_FAILURE(corrupt_block(*owner, BlockIndex(1)));
  for (Host* host : {first_peer, second_peer})
    ASSERT_NO_FATAL_FAILURE(corrupt_block(*host, BlockIndex(2)));
  for (uint64_t begin = 0; begin < sectors.end; begin += kSectorsPerBlock)
    ASSERT_TRUE(complete_request(RequestKind::kRead, {begin, begin + kSectorsPerBlock}));
  ASSERT_TRUE(complete_request(RequestKind::kRead, sectors));
  ASSERT_TRUE(complete_request(RequestKind::kGetExtents, sectors));

  for (const auto& host : cluster->hosts) host->get_device().set_full(false);
  EXPECT_TRUE(cluster->run_until([&] { return guest.is_idle(); }, 60s));
}

TEST_P(LastCopyTest, SalvagePermitsNoDeletionOfAWriteWithoutACommitPoint) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  const std::string placement_name = cluster->placements.at(0)->get_process().get_name();
  for (const Host* host : {owner, first_peer}) {
    get_fabric().block_link(host->get_name(), placement_name);
  }
  ASSERT_TRUE(simulation->run_for(10s));
  const Sequence end_sequence = get_replica(*second_peer).get_commit_point();
  ASSERT_NO_FATAL_FAILURE(finish_salvage(end_sequence));
  ASSERT_TRUE(write_block(*owner));
  partition_hosts({owner}, {second_peer});  // Before a heartbeat carries the commit point.

  Operator& administrator = simulation->get_operator();
  administrator.force_deletion(*volume);
  ASSERT_TRUE(cluster->run_until([&] { return administrator.get_pending_count() == 0; }, 60s));
  if (volume->is_deleted()) {
    return cluster->environment.report_violation("write after a salvage deleted");
  }
  EXPECT_TRUE(absl::IsFailedPrecondition(administrator.get_last_status()));
  EXPECT_EQ(get_replica(*second_peer).get_commit_point(), end_sequence);
}

// Known issue G189: only the first pass of a rollback leaves the volume unchanged.
TEST_P(LastCopyTest, RollbackLeavesAUsableVolumeIfItsSnapshotIsDamagedAfterTheFirstPass) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  std::map<Host*, std::vector<uint64_t>> snapshot_offsets;
  for (Host* host : {owner, first_peer, second_peer})
    snapshot_offsets[host] = list_attested_offsets(host->get_device().get_disk().get_image());
  SnapshotClient& snapshots = simulation->get_snapshot_client();
  snapshots.create_snapshots({volume});
  ASSERT_TRUE(cluster->run_until([&] { return snapshots.get_pending_count() == 0; }, 20s));
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  TransferClient& transfers = simulation->get_transfer_client();
  transfers.roll_back_volume(*volume, volume->record.snapshots(0), owner->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.is_importing(); }, 5s));
  for (const auto& [host, offsets] : snapshot_offsets) {
    host->get_device().mark_damaged();
    for (const uint64_t offset : offsets)
      host->get_device().get_disk().get_image().flip_bit(offset);
  }
  ASSERT_TRUE(cluster->run_until([&] { return transfers.get_pending_count() == 0; }, 120s));
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(volume->record.is_importing()) << "G189", "G189");
}

INSTANTIATE_TEST_SUITE_P(Seed, LastCopyTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
