// A swap that a host has sent in time, and that reaches etcd after its command has ended.
#include "metadata/keys.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class LateSwapTest : public IdleClusterFixture {
 protected:
  static constexpr Duration kDelayWithinDeadline = 3s;
  static constexpr Duration kDelayBeyondFailure = 40s;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    claimant = list_hosts(proto::ROLE_UNSPECIFIED).at(0);
  }

  // The next swap of `sender` takes `delay`, and its later requests are lost.
  void send_with_late_swap(Command command, Host& sender, Duration delay) {
    SimulatedKeyValueStore& client = sender.get_key_values();
    client.delay_next_put(metadata::get_volume_key(VolumeId(volume->record.id())), delay);
    simulation->get_operator().send_command(command, *volume, claimant->get_name());
    ASSERT_TRUE(cluster->run_until([&] { return !client.has_pending_put_delay(); }, 4s));
    client.get_options() = {.timeout = 200ms, .lost_request_probability = 1};
  }

  // Returns once `sender` has sent it.
  void delay_next_swap(Host& sender, Duration delay) {
    SimulatedKeyValueStore& client = sender.get_key_values();
    client.delay_next_put(get_record_key(), delay);
    ASSERT_TRUE(cluster->run_until([&] { return !client.has_pending_put_delay(); }, 4s));
  }

  // The owner's probe before a removal is a put that changes nothing. Returns before its reply.
  void wait_for_etcd_probe() {
    owner->get_key_values().get_options().latency = {10ms, 10ms};
    for (Revision revision = 0; revision != get_record_revision();) {
      ASSERT_NO_FATAL_FAILURE(delay_next_swap(*owner, 0s));
      revision = get_record_revision();
      ASSERT_TRUE(simulation->run_for(15ms));
    }
  }

  std::string get_record_key() const {
    return metadata::get_volume_key(VolumeId(volume->record.id()));
  }
  Revision get_record_revision() {
    return cluster->environment.etcd.read(get_record_key()).revision;
  }

  void wait_for_failure() {
    const Operator& client = simulation->get_operator();
    ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 35s));
    ASSERT_FALSE(client.get_last_status().ok());
  }

  void expect_unchanged_record() {
    const auto get_fields = [&] {
      return std::tuple(volume->record.epoch(), volume->record.size_bytes(),
                        volume->record.has_successor());
    };
    const auto expected_fields = get_fields();
    ASSERT_TRUE(simulation->run_for(kDelayBeyondFailure));
    if (get_fields() != expected_fields)
      cluster->environment.report_violation("late swap changed the record");
    ASSERT_TRUE(write_block(*owner));
  }

  Process& get_placement() { return cluster->placements.at(0)->get_process(); }

  Host* claimant = nullptr;
};

TEST_P(LateSwapTest, ClaimEndsAtTheDeadlineOfItsPendingCommand) {
  ASSERT_NO_FATAL_FAILURE(send_with_late_swap(Command::kForcedAttach, *claimant, 6s));
  expect_unchanged_record();
}

TEST_P(LateSwapTest, ClaimEndsWithTheEarlyFailureOfItsCommand) {
  ASSERT_NO_FATAL_FAILURE(
      send_with_late_swap(Command::kForcedAttach, *claimant, kDelayWithinDeadline));
  claimant->get_process().crash();
  ASSERT_NO_FATAL_FAILURE(wait_for_failure());
  expect_unchanged_record();
}

TEST_P(LateSwapTest, ClaimEndsWithTheLeaseOfItsLeader) {
  ASSERT_NO_FATAL_FAILURE(send_with_late_swap(Command::kForcedAttach, *claimant, 6s));
  get_placement().crash();
  ASSERT_NO_FATAL_FAILURE(wait_for_failure());
  expect_unchanged_record();
}

// A restarted instance begins a new term at once, and the claim arrives before the old lease ends.
TEST_P(LateSwapTest, ClaimEndsWithTheTermOfItsLeader) {
  ASSERT_NO_FATAL_FAILURE(send_with_late_swap(Command::kForcedAttach, *claimant, 1s));
  get_placement().crash();
  start_placement();
  ASSERT_NO_FATAL_FAILURE(wait_for_failure());
  expect_unchanged_record();
}

TEST_P(LateSwapTest, LaterCommandRevokesTheClaimOfADisconnectedClient) {
  ASSERT_NO_FATAL_FAILURE(
      send_with_late_swap(Command::kForcedAttach, *claimant, kDelayWithinDeadline));
  get_fabric().reset_streams("operator", get_placement().get_name());
  ASSERT_NO_FATAL_FAILURE(wait_for_failure());
  ASSERT_TRUE(run_command(Command::kAttach, *owner));
  expect_unchanged_record();
}

TEST_P(LateSwapTest, DestinationDoesNotTakeOverForAFailedMigration) {
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *claimant));
  ASSERT_TRUE(simulation->run_for(10s));
  // The source must not change the record, as it would to exclude the destination's member.
  owner->get_key_values().set_reachable(false);
  partition_hosts({owner}, {claimant});
  ASSERT_NO_FATAL_FAILURE(send_with_late_swap(Command::kMigrate, *claimant, kDelayBeyondFailure));
  ASSERT_NO_FATAL_FAILURE(wait_for_failure());
  expect_unchanged_record();
}

TEST_P(LateSwapTest, FailedPreparationAndResizeChangeNothing) {
  for (const Command command : {Command::kPrepareMigration, Command::kResize}) {
    ASSERT_NO_FATAL_FAILURE(send_with_late_swap(command, *owner, kDelayBeyondFailure));
    ASSERT_NO_FATAL_FAILURE(wait_for_failure());
    owner->get_key_values().get_options() = {};
    ASSERT_NO_FATAL_FAILURE(expect_unchanged_record());
  }
}

TEST_P(LateSwapTest, RepeatedResizeWaitsUntilTheOwnerKnowsItsSwap) {
  ASSERT_NO_FATAL_FAILURE(send_with_late_swap(Command::kResize, *owner, kDelayWithinDeadline));
  ASSERT_TRUE(simulation->run_for(40s));
  Operator& client = simulation->get_operator();
  client.repeat_resize(*volume);
  ASSERT_NO_FATAL_FAILURE(wait_for_failure());
  owner->get_key_values().get_options() = {};
  client.repeat_resize(*volume);
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 5s));
  EXPECT_EQ(client.get_last_status(), absl::OkStatus());
  start_write_of_last_sector(*owner);
  EXPECT_TRUE(wait_for_write(1s));
}

TEST_P(LateSwapTest, PreparationSurvivesAnAbortWhoseSwapHasExpired) {
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *claimant));
  ASSERT_TRUE(simulation->run_for(10s));
  const uint64_t reserved_epoch = volume->record.successor().reserved_epoch();
  ASSERT_NO_FATAL_FAILURE(
      send_with_late_swap(Command::kAbortMigration, *owner, kDelayBeyondFailure));
  ASSERT_NO_FATAL_FAILURE(wait_for_failure());
  owner->get_key_values().get_options() = {};
  ASSERT_NO_FATAL_FAILURE(expect_unchanged_record());
  ASSERT_TRUE(run_command(Command::kMigrate, *claimant));
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_EQ(volume->record.epoch(), reserved_epoch);
}

// The members' reports justified the removal when it was sent, but two have failed when it applies.
TEST_P(LateSwapTest, LateRemovalKeepsTheLastTwoCopies) {
  Store& store = *first_peer->get_device().get_store();
  const Sequence complete_through =
      store.get_replicas().at(0)->get_coverage().get_complete_through();
  ASSERT_GT(complete_through, Sequence());
  simulation->get_operator().set_draining(first_peer->get_name(), true);
  ASSERT_TRUE(
      cluster->run_until([&] { return list_hosts(proto::ROLE_FULL).size() == kCopyCount; }, 60s));
  ASSERT_NO_FATAL_FAILURE(wait_for_etcd_probe());
  ASSERT_NO_FATAL_FAILURE(delay_next_swap(*owner, kDelayBeyondFailure));
  owner->get_key_values().get_options() = {.timeout = 200ms, .lost_request_probability = 1};
  stop_placement();  // A repair would make the replica redundant again.
  for (Host* host : list_hosts(proto::ROLE_FULL)) {
    if (host != first_peer) host->get_process().crash();
  }
  ASSERT_TRUE(simulation->run_for(kDelayBeyondFailure - 1s));
  ASSERT_EQ(get_role(*first_peer), proto::ROLE_FULL);
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_EQ(get_role(*first_peer), proto::ROLE_UNSPECIFIED);

  const auto has_lost_copy = [&] {
    const std::vector<Replica*> replicas = store.get_replicas();
    return replicas.empty() ||
           replicas[0]->get_coverage().get_complete_through() < complete_through;
  };
  if (cluster->run_until(has_lost_copy, 120s))
    return cluster->environment.report_violation("one of the last two copies deleted");
  owner->get_key_values().get_options() = {};
  start_placement();
  check_recovery_after_healing();
  EXPECT_TRUE(cluster->run_until([&] { return store.get_replicas().empty(); }, 120s));
}

INSTANTIATE_TEST_SUITE_P(Seed, LateSwapTest, ::testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace remora::sim
