// Repairs whose only target is a host that retains a removed replica of the volume.
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class ReplicaReuseTest : public IdleClusterFixture {
 protected:
  void SetUp() override { ASSERT_NO_FATAL_FAILURE(start_idle_cluster(4)); }

  void remove_stopped_host(Host& host) {
    ASSERT_TRUE(simulation->run_for(3s));
    simulation->get_operator().remove_host(host.get_name());
  }

  // `first_peer` is down, and stays down.
  void replace_first_peer() {
    ASSERT_NO_FATAL_FAILURE(remove_stopped_host(*first_peer));
    ASSERT_TRUE(wait_for_role(*first_peer, proto::ROLE_UNSPECIFIED));
    ASSERT_TRUE(write_block(*owner));
    ASSERT_TRUE(simulation->run_for(1s));
    simulation->get_operator().set_draining(first_peer->get_name(), false);
  }

  // Leaves `first_peer` as the only target of a repair.
  void replace_first_peer_and_lose_second() {
    ASSERT_NO_FATAL_FAILURE(replace_first_peer());
    second_peer->get_process().crash();
    ASSERT_NO_FATAL_FAILURE(remove_stopped_host(*second_peer));
  }

  bool wait_for_role(const Host& host, proto::Role role) {
    return cluster->run_until([&] { return get_role(host) == role; }, 120s);
  }
  Store& get_returning_store() { return *first_peer->get_device().get_store(); }
};

TEST_P(ReplicaReuseTest, RepairKeepsTheRetainedBlocksThroughout) {
  const Sequence retained_through =
      get_returning_store().get_replicas().at(0)->get_coverage().get_complete_through();
  first_peer->get_process().crash();
  ASSERT_NO_FATAL_FAILURE(replace_first_peer_and_lose_second());
  first_peer->start_daemon();
  ASSERT_TRUE(cluster->run_until([&] { return first_peer->is_in_service(); }, 5s));
  const auto has_only_the_retained_copy = [&] {
    const std::vector<Replica*> replicas = get_returning_store().get_replicas();
    return replicas.size() == 1 &&
           replicas[0]->get_coverage().get_complete_through() >= retained_through;
  };
  ASSERT_TRUE(cluster->run_until(
      [&] { return get_role(*first_peer) == proto::ROLE_FULL || !has_only_the_retained_copy(); },
      60s));
  EXPECT_TRUE(has_only_the_retained_copy());
  ASSERT_TRUE(simulation->run_for(1s));
  EXPECT_TRUE(
      cluster->environment.etcd.read_prefix(metadata::get_tombstone_prefix(first_peer->get_name()))
          .empty());
  check_recovery_after_healing();
}

TEST_P(ReplicaReuseTest, CachedReportOfAFailedMemberDoesNotTrimAReusedReplica) {
  first_peer->get_process().crash();
  ASSERT_NO_FATAL_FAILURE(replace_first_peer());
  second_peer->get_process().pause();
  first_peer->start_daemon();
  ASSERT_TRUE(wait_for_role(*first_peer, proto::ROLE_SPARE));
  ASSERT_TRUE(simulation->run_for(5s));
  if (get_returning_store().get_replicas().at(0)->get_coverage().get_complete_through() ==
      Sequence())
    cluster->environment.report_violation("third copy trimmed");
  second_peer->get_process().resume();
  check_recovery_after_healing();
}

TEST_P(ReplicaReuseTest, ReuseSurvivesAPowerLossDuringTheRename) {
  first_peer->get_process().crash();
  ASSERT_NO_FATAL_FAILURE(replace_first_peer_and_lose_second());
  first_peer->start_daemon();
  ASSERT_TRUE(cluster->run_until(
      [&] {
        return first_peer->is_in_service() && !get_returning_store().get_deleted_replicas().empty();
      },
      60s));
  ASSERT_TRUE(simulation->run_for(GetParam() * 50us));
  first_peer->get_process().crash(CrashKind::kPowerLoss);
  first_peer->start_daemon();
  EXPECT_TRUE(wait_for_role(*first_peer, proto::ROLE_FULL));
  check_recovery_after_healing();
}

// The operator's removal of the host is what loses the write. The checkers would report that, so
// the test instead lowers the epoch's end in the tombstone.
TEST_P(ReplicaReuseTest, ReplicaWithALostWriteIsNotReused) {
  const uint64_t epoch = volume->record.opened_epoch();
  const Replica& replica = *get_returning_store().get_replicas().at(0);
  const ReplicaId id = replica.get_info().id;
  proto::Tombstone tombstone;
  tombstone.set_volume_id(volume->record.id());
  tombstone.mutable_last_record()->set_opened_epoch(epoch + 1);
  proto::EpochEnd& end = *tombstone.mutable_last_record()->add_ends();
  end.set_epoch(epoch);
  end.set_sequence(replica.get_commit_point().value() - 1);
  first_peer->get_process().crash();
  ASSERT_NO_FATAL_FAILURE(replace_first_peer_and_lose_second());
  const std::string key = metadata::get_tombstone_key(first_peer->get_name(), id);
  ASSERT_TRUE(
      cluster->environment.etcd.execute({.puts = {{key, metadata::encode_value(tombstone)}}}).ok());
  first_peer->start_daemon();
  ASSERT_TRUE(wait_for_role(*first_peer, proto::ROLE_FULL));
  if (get_returning_store().find_replica(id) == nullptr)
    cluster->environment.report_violation("replica with a lost write reused");
}

INSTANTIATE_TEST_SUITE_P(Seed, ReplicaReuseTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace remora::sim
