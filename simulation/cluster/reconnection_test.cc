// How soon an owner uses a member again or removes it, in simulated time.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

using ReconnectionTest = IdleClusterFixture;

TEST_P(ReconnectionTest, WriteWithoutASpareResumesSoonAfterAShortRestart) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  spare->get_process().crash();
  ASSERT_TRUE(simulation->run_for(1s));
  first_peer->get_process().crash();
  EXPECT_FALSE(run_request(*owner, RequestKind::kWrite, 20ms));
  first_peer->start_daemon();
  EXPECT_TRUE(wait_for_write(200ms));
  check_recovery_after_healing();
}

TEST_P(ReconnectionTest, MemberThatRestartsBetweenTwoHeartbeatsReceivesUncommittedRecordsAgain) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  const auto has_tail = [&] {
    return !first_peer->get_device().get_store()->get_replicas().at(0)->get_tails().empty();
  };
  ASSERT_FALSE(has_tail());
  StorageSnapshot snapshot = prepare_rollback(*first_peer);
  partition_hosts({owner}, {second_peer});
  ASSERT_FALSE(run_request(*owner, RequestKind::kWrite, 20ms));
  ASSERT_TRUE(has_tail());

  restart_from_snapshot(*first_peer, std::move(snapshot));
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_TRUE(has_tail());
  check_recovery_after_healing();
}

// The probe of etcd does not count toward the timeout of a removal.
TEST_P(ReconnectionTest, DrainFinishesWhileEtcdAnswersTheOwnerSlowly) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(5));
  owner->get_key_values().get_options().latency = {1100ms, 1100ms};
  owner->get_key_values().get_options().timeout = 3s;
  simulation->get_operator().set_draining(first_peer->get_name(), true);
  EXPECT_TRUE(
      cluster->run_until([&] { return get_role(*first_peer) == proto::ROLE_UNSPECIFIED; }, 60s));
}

INSTANTIATE_TEST_SUITE_P(Seed, ReconnectionTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
