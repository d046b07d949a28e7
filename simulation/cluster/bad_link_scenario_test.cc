// Partial partitions and packet loss.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class BadLinkScenarioTest : public IdleClusterFixture {
 protected:
  // The spare's host reaches only the owner's.
  void start_cluster_with_unreachable_peers(bool is_prepared) {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
    if (is_prepared) ASSERT_TRUE(run_command(Command::kPrepareMigration, *spare));
    partition_hosts({spare}, {first_peer, second_peer});
    if (is_prepared) ASSERT_TRUE(simulation->run_for(300ms));  // The last probe expires.
    epoch = volume->record.epoch();
  }
  void expect_undisturbed_owner() {
    ASSERT_TRUE(simulation->run_for(20s));
    if (volume->record.epoch() != epoch || !write_block(*owner))
      cluster->environment.report_violation("owner displaced by a host that cannot serve");
  }
  void expect_refusal(Command command) {
    Operator& client = simulation->get_operator();
    client.send_command(command, *volume, spare->get_name());
    expect_undisturbed_owner();
    EXPECT_EQ(client.get_pending_count(), 0);
    EXPECT_NE(client.get_last_status().message().find("cannot reach the members on"),
              std::string::npos)
        << client.get_last_status();
  }
  void expect_success_after_healing(Command command) {
    get_fabric().heal_partitions();
    ASSERT_TRUE(simulation->run_for(5s));
    EXPECT_EQ(&get_owner(), owner);
    EXPECT_TRUE(run_command(command, *spare));
    check_recovery_after_healing();
  }

  uint64_t epoch = 0;
};

TEST_P(BadLinkScenarioTest, PreparationFailsIfItsDestinationCannotCommit) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_unreachable_peers(false));
  expect_refusal(Command::kPrepareMigration);
  expect_success_after_healing(Command::kPrepareMigration);
}

TEST_P(BadLinkScenarioTest, DirectMigrationFailsIfItsDestinationCannotCommit) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_unreachable_peers(false));
  expect_refusal(Command::kMigrate);
  expect_success_after_healing(Command::kMigrate);
}

TEST_P(BadLinkScenarioTest, PreparedMigrationFailsIfItsDestinationCannotCommit) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_unreachable_peers(true));
  expect_refusal(Command::kMigrate);
  expect_success_after_healing(Command::kMigrate);
}

TEST_P(BadLinkScenarioTest, MigrationDoesNotCountAMemberWhoseDeviceHangs) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  partition_hosts({spare}, {second_peer});
  first_peer->get_device().get_disk().set_hung(true);
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(8s));
  epoch = volume->record.epoch();
  expect_refusal(Command::kMigrate);
  first_peer->get_device().get_disk().set_hung(false);
  expect_success_after_healing(Command::kMigrate);
}

TEST_P(BadLinkScenarioTest, SwitchoverDoesNotCountADeviceThatHangsAfterThePreparation) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *spare));
  partition_hosts({spare}, {second_peer});
  first_peer->get_device().get_disk().set_hung(true);
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(8s));
  epoch = volume->record.epoch();
  expect_refusal(Command::kMigrate);
  first_peer->get_device().get_disk().set_hung(false);
  expect_success_after_healing(Command::kMigrate);
}

TEST_P(BadLinkScenarioTest, SwitchoverCountsAMemberThatWasReadmittedAfterThePreparation) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  partition_hosts({spare}, {owner, first_peer, second_peer});
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(8s));
  ASSERT_TRUE(std::ranges::any_of(volume->record.members(), &proto::Member::is_excluded));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  get_fabric().heal_partitions();
  ASSERT_TRUE(simulation->run_for(8s));
  partition_hosts({second_peer}, {owner, first_peer, spare});
  ASSERT_TRUE(write_block(*owner));
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_TRUE(run_request(*first_peer, RequestKind::kWrite, 500ms));
  check_recovery_after_healing();
}

TEST_P(BadLinkScenarioTest, OwnerThatLosesItsLinksToThreeMembersContinues) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(8));
  partition_hosts({owner}, {first_peer, spare, second_spare});
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 30s));
  ASSERT_TRUE(simulation->run_for(30s));
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 100ms));
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 100ms));
  check_recovery_after_healing();
}

TEST_P(BadLinkScenarioTest, OwnerThatLosesItsLinksToAllMembersContinues) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(8));
  partition_hosts({owner}, {first_peer, second_peer, spare, second_spare});
  EXPECT_TRUE(run_request(*owner, RequestKind::kWrite, 30s));
  EXPECT_TRUE(run_request(*owner, RequestKind::kRead, 1s));
  check_recovery_after_healing();
}

TEST_P(BadLinkScenarioTest, PreparedSwitchoverDoesNotWaitForAProbe) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *spare));
  ASSERT_TRUE(simulation->run_for(5s));
  partition_hosts({spare}, {first_peer, second_peer});
  ASSERT_FALSE(run_request(*spare, RequestKind::kWrite, 20ms));
  EXPECT_EQ(volume->ownership.get_last_release_epoch(), Epoch(volume->record.epoch()));
  check_recovery_after_healing();
}

TEST_P(BadLinkScenarioTest, ForcedAttachFailsIfItsHostCannotSeal) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_unreachable_peers(false));
  expect_refusal(Command::kForcedAttach);
  expect_success_after_healing(Command::kForcedAttach);
}

TEST_P(BadLinkScenarioTest, FirstWriteThatCannotCommitLeavesTheMigrationAbortable) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_unreachable_peers(true));
  ASSERT_FALSE(write_block(*spare));
  expect_undisturbed_owner();
  EXPECT_TRUE(run_command(Command::kAbortMigration, *spare));
  check_recovery_after_healing();
  EXPECT_EQ(&get_owner(), owner);
}

TEST_P(BadLinkScenarioTest, IsolatedDestinationSwitchesOverOnlyOnceItIsConnected) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_with_unreachable_peers(true));
  partition_hosts({spare}, {owner});
  simulation->get_operator().send_command(Command::kFirstWrite, *volume, spare->get_name());
  ASSERT_FALSE(write_block(*spare));
  expect_undisturbed_owner();
  get_fabric().heal_partitions();
  EXPECT_TRUE(wait_for_write(10s));
  check_recovery_after_healing();
  EXPECT_EQ(&get_owner(), spare);
}

TEST_P(BadLinkScenarioTest, OwnerThatLosesAnyTwoMembersContinuesWithin100Milliseconds) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  const std::array members{first_peer, second_peer, spare, second_spare};
  for (size_t first = 0; first < members.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      partition_hosts({owner}, {members[first], members[second]});
      for (int index = 0; index < 100; ++index) {
        ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 100ms))
            << first << second << " index=" << index;
        ASSERT_TRUE(run_request(*owner, RequestKind::kRead, 100ms));
        ASSERT_TRUE(simulation->run_for(100ms));
      }
      get_fabric().heal_partitions();
      ASSERT_TRUE(simulation->run_for(10s));
    }
  }
}

TEST_P(BadLinkScenarioTest, RemovalSuspendsNoMemberThatWritesNeed) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  partition_hosts({owner}, {first_peer});
  simulation->get_operator().set_draining(spare->get_name(), true);
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(run_request(*owner, RequestKind::kWrite, 100ms)) << "index=" << index;
    ASSERT_TRUE(simulation->run_for(50ms));
  }
}

TEST_P(BadLinkScenarioTest, SwitchoverWithPacketLossAwaitsNoRetransmissionTimeout) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  for (const auto& host : cluster->hosts) get_fabric().set_loss_probability(host->get_name(), 0.02);
  for (int index = 0; index < 100; ++index) {
    const Host& destination = index % 2 == 0 ? *first_peer : *owner;
    ASSERT_TRUE(run_command(Command::kPrepareMigration, destination));
    const AttachmentId id(volume->record.successor().attachment().id());
    destination.get_guests().at(id)->schedule_request(RequestKind::kWrite, {0, 1});
    ASSERT_TRUE(wait_for_write(50ms)) << "index=" << index;
    ASSERT_TRUE(simulation->run_for(500ms));
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, BadLinkScenarioTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
