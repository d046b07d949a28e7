// A command passes the placement service's checks, and the record changes before its host acts.
#include "metadata/snapshots.h"
#include "placement/state/host_view.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class PreconditionTest : public IdleClusterFixture {
 protected:
  Operator& get_operator() { return simulation->get_operator(); }
  TransferClient& get_transfers() { return simulation->get_transfer_client(); }
  bool wait_for_commands() {
    return cluster->run_until(
        [&] {
          return get_operator().get_pending_count() + get_transfers().get_pending_count() +
                     simulation->get_snapshot_client().get_pending_count() ==
                 0;
        },
        20s);
  }

  // Leaves a detached volume with a snapshot and a later write.
  void prepare_rollback_target() {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
    simulation->get_snapshot_client().create_snapshots({volume});
    ASSERT_TRUE(wait_for_commands());
    ASSERT_TRUE(write_block(*owner));
    ASSERT_TRUE(run_command(Command::kDetach, *owner));
  }

  void check_attach_during_transfer(Command command, TransferClient::Exit exit) {
    ASSERT_TRUE(
        cluster->run_until([&] { return volume->record.attachment().transfer_id() != 0; }, 1s));
    first_peer->get_key_values().get_options().latency = {500ms, 500ms};
    get_operator().send_command(command, *volume, first_peer->get_name());
    ASSERT_TRUE(cluster->run_until([&] { return volume->record.is_importing(); }, 400ms));
    get_transfers().interrupt_transfers(exit);
    ASSERT_TRUE(wait_for_commands());
    EXPECT_TRUE(absl::IsFailedPrecondition(get_operator().get_last_status()));
    first_peer->get_key_values().get_options() = {};
    EXPECT_TRUE(simulation->check_recovery());
  }

  // The destination of a migration, or the owner, gets the command after the domain's start.
  void check_command_during_domain_start(Command command) {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
    partition_hosts({owner}, {first_peer, second_peer, spare, second_spare});
    get_operator().send_command(command, *volume, first_peer->get_name());
    ASSERT_TRUE(simulation->run_for(10ms));
    absl::Status status = absl::UnknownError("");
    get_operator().start_domain(*volume, [&](const absl::Status& result) { status = result; });
    ASSERT_TRUE(cluster->run_until([&] { return status.ok(); }, 100ms));
    get_fabric().heal_partitions();
    ASSERT_TRUE(wait_for_commands());
    ASSERT_TRUE(simulation->run_for(1s));
    if (volume->record.attachment().host() != owner->get_name())
      return cluster->environment.report_violation("a domain lost its volume without --force");
    EXPECT_TRUE(absl::IsFailedPrecondition(get_operator().get_last_status()));
    EXPECT_TRUE(write_block(*owner));
  }
};

TEST_P(PreconditionTest, AttachDoesNotEnterAnInterruptedRollback) {
  ASSERT_NO_FATAL_FAILURE(prepare_rollback_target());
  get_transfers().roll_back_volume(*volume, volume->record.snapshots(0), owner->get_name());
  check_attach_during_transfer(Command::kAttach, TransferClient::Exit::kDetach);
  EXPECT_EQ(cluster->environment.counters["record: rollback finished"], 1);
}

TEST_P(PreconditionTest, ForcedAttachDoesNotEnterARunningRestore) {
  ASSERT_NO_FATAL_FAILURE(prepare_rollback_target());
  get_transfers().restore_volume(*volume, owner->get_name());
  check_attach_during_transfer(Command::kForcedAttach, TransferClient::Exit::kKill);
}

TEST_P(PreconditionTest, DetachSparesADomainThatStartsMeanwhile) {
  check_command_during_domain_start(Command::kDetach);
}

TEST_P(PreconditionTest, MigrationSparesADomainThatStartsMeanwhile) {
  check_command_during_domain_start(Command::kMigrate);
}

TEST_P(PreconditionTest, ResizeCountsASnapshotThatOvertakesIt) {
  static constexpr uint64_t kMaxOvercommit = 10;
  ASSERT_NO_FATAL_FAILURE(start_cluster(3, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.max_overcommit = kMaxOvercommit;
  }));
  const uint64_t limit_bytes = get_owner().make_store_reports().at(0).capacity_bytes() *
                               placement::kAdmissionPercent / 100 * kMaxOvercommit;
  // Either command fits alone.
  get_operator().set_size(*volume, limit_bytes * 4 / 10 / kBlockBytes * kBlockBytes);
  ASSERT_TRUE(wait_for_commands());
  ASSERT_TRUE(get_operator().get_last_status().ok());
  get_owner().get_key_values().get_options().latency = {500ms, 500ms};
  get_operator().set_size(*volume, 2 * volume->record.size_bytes());
  ASSERT_TRUE(simulation->run_for(10ms));
  get_owner().get_key_values().get_options() = {};
  simulation->get_snapshot_client().create_snapshots({volume});
  ASSERT_TRUE(wait_for_commands());
  ASSERT_EQ(volume->record.snapshots_size(), 1)
      << simulation->get_snapshot_client().get_last_status();
  if (metadata::compute_reserved_bytes(volume->record) > limit_bytes)
    return cluster->environment.report_violation("a volume exceeds max_overcommit");
  EXPECT_TRUE(absl::IsResourceExhausted(get_operator().get_last_status()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PreconditionTest, testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
