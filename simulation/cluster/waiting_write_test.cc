// A guest's writes have sequences when its host is cut off, and other owners use the stream before
// that host gets the volume back.
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "replication/record/ownership_state.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class WaitingWriteTest : public IdleClusterFixture {
 protected:
  static constexpr uint64_t kWriteCount = 3;

  // Makes `volume` a clone that `owner` serves, with a migration to `destination` prepared.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    for (const SectorRange& window : volume->data.get_windows())
      cluster->find_guest(*volume)->schedule_request(RequestKind::kWrite, window);
    ASSERT_TRUE(simulation->run_for(1s));
    SnapshotClient& client = simulation->get_snapshot_client();
    client.create_snapshots({volume});
    ASSERT_TRUE(simulation->run_for(1s));
    ASSERT_TRUE(run_command(Command::kDetach, *owner));
    const std::string name = client.create_clone(*volume, volume->record.snapshots(0));
    ASSERT_TRUE(simulation->run_for(1s));
    volume = &cluster->monitor.get_volume(name);
    owner = first_peer;  // The former one still has the parent's guest.
    ASSERT_TRUE(run_command(Command::kAttach, *owner));
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    destination = list_hosts(proto::ROLE_FULL).at(0);
    ASSERT_TRUE(run_command(Command::kPrepareMigration, *destination));
    ASSERT_TRUE(simulation->run_for(1s));
  }

  void edit_record(absl::FunctionRef<void(proto::VolumeRecord&)> edit) {
    KeyValueService& etcd = cluster->environment.etcd;
    const KeyValue entry = etcd.read(metadata::get_volume_key(VolumeId(volume->record.id())));
    proto::VolumeRecord record = volume->record;
    edit(record);
    EXPECT_TRUE(
        etcd.execute(metadata::make_volume_transaction({volume->record, entry.revision}, &record))
            .ok());
  }

  // With `are_stored`, the members receive the writes, and only their replies are lost.
  void cut_off_owner_during_writes(bool are_stored) {
    owner->get_key_values().set_reachable(false);
    for (const auto& host : cluster->hosts) {
      if (host.get() == owner) continue;
      get_fabric().block_link(host->get_name(), owner->get_name());
      if (!are_stored) get_fabric().block_link(owner->get_name(), host->get_name());
    }
    expected_write_count = get_write_count() + kWriteCount;
    for (uint64_t index = 0; index < kWriteCount; ++index)
      ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 10ms));
    for (const auto& host : cluster->hosts) {
      if (host.get() == owner) continue;
      partition_hosts({owner}, {host.get()});
      get_fabric().reset_streams(owner->get_name(), host->get_name());
    }
    for (const auto& placement : cluster->placements)
      get_fabric().block_link(placement->get_process().get_name(), owner->get_name());
  }

  // The command would need the guest's host.
  void flatten_under_deputy() {
    edit_record([](auto& record) { record.mutable_lineage()->set_is_flattening(true); });
    ASSERT_TRUE(cluster->run_until([&] { return !volume->record.lineage().is_flattening(); }, 60s));
    ASSERT_EQ(get_ownership_state(volume->record), OwnershipState::kDeputyOwner);
    ASSERT_GT(volume->durability.get_commit_point(), Sequence(volume->record.last_end()));
    ASSERT_TRUE(simulation->run_for(1s));
  }

  void reconnect_owner() {
    get_fabric().heal_partitions();
    owner->get_key_values().set_reachable(true);
  }

  void expect_completed_writes() {
    EXPECT_TRUE(cluster->run_until([&] { return get_write_count() == expected_write_count; }, 30s));
    EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 5s));
  }

  Host* destination = nullptr;
  uint64_t expected_write_count = 0;
};

TEST_P(WaitingWriteTest, WritesRunAgainAfterADeputyHasReusedTheirSequences) {
  ASSERT_NO_FATAL_FAILURE(cut_off_owner_during_writes(/*are_stored=*/false));
  ASSERT_NO_FATAL_FAILURE(flatten_under_deputy());
  reconnect_owner();
  expect_completed_writes();
  check_recovery_after_healing();
}

TEST_P(WaitingWriteTest, WritesRunAgainAfterADeputyAndAnAbortedMigration) {
  ASSERT_NO_FATAL_FAILURE(cut_off_owner_during_writes(/*are_stored=*/false));
  ASSERT_NO_FATAL_FAILURE(flatten_under_deputy());
  const AttachmentId destination_id(volume->record.successor().attachment().id());
  Guest& destination_guest = *destination->get_guests().at(destination_id);
  volume->ownership.allow_writes(destination_id);
  destination_guest.schedule_event(GuestEvent::kStarted);
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_predecessor(); }, 40s));
  ASSERT_EQ(&get_owner(), destination);
  destination_guest.schedule_event(GuestEvent::kDisconnected);
  // A guest that resumes on the source aborts the migration, and its writes keep waiting.
  volume->ownership.observe_command(OwnershipCommand::kAbort);
  for (const GuestEvent event : {GuestEvent::kStarted, GuestEvent::kPaused, GuestEvent::kResumed})
    owner->get_guests().begin()->second->schedule_event(event);
  ASSERT_TRUE(simulation->run_for(1s));
  reconnect_owner();
  expect_completed_writes();
  check_recovery_after_healing();
}

TEST_P(WaitingWriteTest, WritesThatADeputyHasAdoptedDoNotRunAgain) {
  ASSERT_NO_FATAL_FAILURE(cut_off_owner_during_writes(/*are_stored=*/true));
  ASSERT_NO_FATAL_FAILURE(flatten_under_deputy());
  // The member on that host would keep the deputy from pruning the ends.
  simulation->get_operator().remove_host(owner->get_name());
  ASSERT_TRUE(cluster->run_until([&] { return get_role(*owner) == proto::ROLE_UNSPECIFIED; }, 60s));
  ASSERT_TRUE(simulation->run_for(1s));
  const Sequence commit_point = volume->durability.get_commit_point();
  reconnect_owner();
  expect_completed_writes();
  ASSERT_TRUE(simulation->run_for(1s));
  if (volume->durability.get_commit_point() != commit_point)
    cluster->environment.report_violation("an adopted write ran again");
}

// A deputy of version 0.5.0 prunes the end of the guest's epoch.
class PrunedEndTest : public WaitingWriteTest {
 protected:
  void check_writes_without_end(bool are_stored) {
    ASSERT_NO_FATAL_FAILURE(cut_off_owner_during_writes(are_stored));
    ASSERT_NO_FATAL_FAILURE(flatten_under_deputy());
    edit_record([](auto& record) { record.clear_ends(); });
    for (const auto& host : cluster->hosts)
      host->get_device().get_disk().get_options().latency = {10ms, 10ms};
    reconnect_owner();
    ASSERT_TRUE(run_request(*owner, RequestKind::kRead, 30s));
    if (get_write_count() < expected_write_count)
      cluster->environment.report_violation("read overtook a repeated write");
    expect_completed_writes();
    check_recovery_after_healing();
  }
};

TEST_P(PrunedEndTest, UnstoredWritesAreRepeated) { check_writes_without_end(false); }

TEST_P(PrunedEndTest, AdoptedWritesAreRepeatedBeforeAnyRead) { check_writes_without_end(true); }

INSTANTIATE_TEST_SUITE_P(Seeds, WaitingWriteTest, testing::Range<uint64_t>(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, PrunedEndTest, testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
