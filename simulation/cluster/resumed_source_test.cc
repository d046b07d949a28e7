// libvirt runs both instances of a domain after its migration, and at most one of them writes.
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class ResumedSourceTest : public IdleClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(6));
    destination = list_hosts(proto::ROLE_UNSPECIFIED).at(0);
    simulation->get_operator().set_incoming_domain("uuid");
    ASSERT_TRUE(run_command(Command::kPrepareMigration, *destination));
    volume->ownership.allow_writes(destination->get_guests().begin()->first);
    get_guest(*owner).set_outgoing_phase(OutgoingPhase::kSwitchingOver);
    ASSERT_TRUE(write_block(*owner));
    ASSERT_TRUE(volume->record.has_successor());
  }

  static Guest& get_guest(const Host& host) { return *host.get_guests().begin()->second; }
  void start_write(const Host& host) {
    get_guest(host).schedule_request(RequestKind::kWrite, {0, 1}, [this] {
      if (++writer_count > 1)
        cluster->environment.report_violation("both instances of a domain wrote");
    });
  }
  void run_both_writes(OutgoingPhase source_phase) {
    get_guest(*owner).set_outgoing_phase(source_phase);
    Random& random = cluster->environment.get_random();
    const bool is_source_first = GetParam() % 2 == 0;
    start_write(is_source_first ? *owner : *destination);
    ASSERT_TRUE(simulation->run_for(random.draw_element<Duration>({0us, 200us, 2ms, 1s, 2s, 3s})));
    start_write(is_source_first ? *destination : *owner);
    ASSERT_TRUE(simulation->run_for(10s));
    get_fabric().heal_partitions();
    owner->get_key_values().set_reachable(true);
    ASSERT_TRUE(simulation->run_for(30s));
  }

  Host* destination = nullptr;
  int writer_count = 0;
};

TEST_P(ResumedSourceTest, OneInstanceWrites) {
  run_both_writes(OutgoingPhase::kMayHaveResumed);
  EXPECT_EQ(writer_count, 1);
}

TEST_P(ResumedSourceTest, OneInstanceWritesAcrossAPartition) {
  partition_hosts({owner}, {destination});
  run_both_writes(OutgoingPhase::kMayHaveResumed);
  EXPECT_EQ(writer_count, 1);
}

TEST_P(ResumedSourceTest, OneInstanceWritesIfTheSourceCannotReachEtcd) {
  partition_hosts({owner}, {destination});
  owner->get_key_values().set_reachable(false);
  run_both_writes(OutgoingPhase::kMayHaveResumed);
  EXPECT_EQ(writer_count, 1);
}

TEST_P(ResumedSourceTest, OneInstanceWritesIfTheMonitorHasFailed) {
  run_both_writes(OutgoingPhase::kMonitorFailed);
  EXPECT_EQ(writer_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Seed, ResumedSourceTest, ::testing::Range<uint64_t>(1, 17));

}  // namespace
}  // namespace remora::sim
