// Waits of an owner that must end, or that must not happen at all.
#include "replication/record/stored_record.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class OwnerWaitTest : public IdleClusterFixture {
 protected:
  void restart_owner() {
    owner->shut_down_daemon();
    ASSERT_TRUE(cluster->run_until([&] { return owner->get_process().is_crashed(); }, 10s));
    owner->start_daemon();
  }
};

TEST_P(OwnerWaitTest, TakeoverReadsTheTailFromAnotherMemberThanASlowOne) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  for (Host* host : {first_peer, second_peer, spare})
    get_fabric().block_link(host->get_name(), owner->get_name());
  for (int count = 0; count < 50; ++count) start_write_of_last_sector(*owner);
  ASSERT_TRUE(simulation->run_for(100ms));
  owner->get_process().crash();
  ASSERT_TRUE(simulation->run_for(1s));
  const uint64_t epoch = volume->record.epoch();
  SimulatedDisk& disk = first_peer->get_device().get_disk();
  disk.get_options().operation_time = 110ms;
  simulation->get_operator().send_command(Command::kForcedAttach, *volume, second_peer->get_name());
  EXPECT_TRUE(cluster->run_until([&] { return volume->record.opened_epoch() > epoch; }, 30s));
  disk.get_options() = {};
}

TEST_P(OwnerWaitTest, RemovalThatHasWaitedForEtcdIsWithdrawn) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  Host& destination = *second_spare;
  ASSERT_TRUE(run_command(Command::kPrepareMigration, destination));
  ASSERT_TRUE(simulation->run_for(20s));
  ASSERT_EQ(get_role(destination), proto::ROLE_FULL);
  owner->get_key_values().get_options() = {.lost_request_probability = 1};
  simulation->get_operator().set_draining(first_peer->get_name(), true);
  ASSERT_TRUE(simulation->run_for(5s));
  second_peer->get_process().crash();
  ASSERT_TRUE(simulation->run_for(15s));
  owner->get_key_values().get_options() = {};
  const auto is_removed = [&] { return get_role(*first_peer) == proto::ROLE_UNSPECIFIED; };
  if (cluster->run_until(is_removed, 20s)) {
    EXPECT_EQ(get_role(*spare), proto::ROLE_FULL);
  }
  EXPECT_TRUE(write_block(*owner));
}

TEST_P(OwnerWaitTest, GuestSeesNoResizeThatItsOwnerHasNotSentToTheMembers) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  owner->get_key_values().get_options() = {.lost_reply_probability = 0.3};
  const Guest& guest = *cluster->find_guest(*volume);
  const Replica& replica = *first_peer->get_device().get_store()->get_replicas().at(0);
  for (int index = 0; index < 20; ++index) {
    volume->max_size_bytes += kBlockBytes;
    simulation->get_operator().repeat_resize(*volume);
    ASSERT_TRUE(simulation->run_for(100ms));
    const uint64_t size_bytes = guest.get_size_bytes();
    ASSERT_TRUE(simulation->run_for(100ms));
    ASSERT_GE(load_record(replica).record().size_bytes(), size_bytes);
    ASSERT_TRUE(simulation->run_for(10s));
  }
  owner->get_key_values().get_options() = {};
  EXPECT_TRUE(cluster->run_until(
      [&] { return guest.get_size_bytes() == volume->record.size_bytes(); }, 30s));
}

TEST_P(OwnerWaitTest, ReadThatWaitsForALeaseCompletesWhenEtcdReturns) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  first_peer->get_process().crash();
  owner->get_key_values().set_reachable(false);
  ASSERT_TRUE(simulation->run_for(2s));
  ASSERT_FALSE(run_request(*owner, RequestKind::kRead, 40s));
  owner->get_key_values().set_reachable(true);
  EXPECT_TRUE(cluster->run_until([&] { return cluster->find_guest(*volume)->is_idle(); }, 10s));
}

// The time is simulated.
TEST_P(OwnerWaitTest, SwitchoverDuringARestartOfTheSourceWaitsForNoLease) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *first_peer));
  volume->ownership.allow_writes(first_peer->get_guests().begin()->first);
  const uint64_t epoch = volume->record.epoch();
  ASSERT_NO_FATAL_FAILURE(restart_owner());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.epoch() > epoch; }, 10s));
  EXPECT_TRUE(run_request(*first_peer, RequestKind::kWrite, 500ms));
}

// The time is simulated.
TEST_P(OwnerWaitTest, TakeoverDoesNotWaitForAnExcludedMember) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  get_fabric().isolate_process(first_peer->get_name());
  ASSERT_TRUE(simulation->run_for(15s));
  const uint64_t epoch = volume->record.epoch();
  ASSERT_NO_FATAL_FAILURE(restart_owner());
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.epoch() > epoch; }, 10s));
  EXPECT_TRUE(cluster->run_until([&] { return volume->record.opened_epoch() > epoch; }, 150ms));
}

INSTANTIATE_TEST_SUITE_P(Seed, OwnerWaitTest, ::testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace remora::sim
