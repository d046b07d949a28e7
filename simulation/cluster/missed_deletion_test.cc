// A host that was cut off while its guest's volume was deleted.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class MissedDeletionTest : public IdleClusterFixture {};

TEST_P(MissedDeletionTest, GuestFailsAfterARecoveryWithoutAHost) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4));
  owner->get_process().pause();
  partition_hosts({owner}, {first_peer, second_peer, spare});
  ASSERT_TRUE(run_command(Command::kForcedDetach, *owner));
  simulation->get_operator().force_deletion(*volume);
  ASSERT_TRUE(simulation->run_for(20s));
  ASSERT_TRUE(volume->is_deleted());
  spare->lose_host();
  restore_backup({});
  owner->get_process().resume();
  owner->get_guests().begin()->second->schedule_request(RequestKind::kWrite, {0, 1});
  ASSERT_NO_FATAL_FAILURE(recover_metadata());
  const bool has_failed_request = cluster->run_until(
      [&] { return cluster->environment.counters["guest: failed request"] > 0; }, 30s);
  EXPECT_TRUE(has_failed_request);
}

INSTANTIATE_TEST_SUITE_P(Seed, MissedDeletionTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
