// A migration into a domain that already has two members.
#include <gtest/gtest-spi.h>

#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

class DomainScenarioTest : public IdleClusterFixture {
 protected:
  // Nine hosts in three domains.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start_cluster(9, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.domain_count = kCopyCount;
      parameters.placement_count = 1;
    }));
    cluster->parameters.workload.is_running = false;
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    const std::string& domain = list_hosts(proto::ROLE_SPARE).at(0)->get_domain();
    for (Host* host : list_hosts(proto::ROLE_UNSPECIFIED)) {
      if (host->get_domain() == domain) destination = host;
    }
    ASSERT_NE(destination, nullptr);
  }

  int count_members_in_destination_domain() const {
    return count_member_hosts(volume->record, [&](const proto::Member& member) {
      return cluster->get_host(member.host()).get_domain() == destination->get_domain();
    });
  }

  void partition_from_other_domains(Host& target) {
    for (const auto& host : cluster->hosts) {
      if (host->get_domain() != target.get_domain()) partition_hosts({&target}, {host.get()});
    }
  }
  void partition_destination_from_other_domains() { partition_from_other_domains(*destination); }

  // Stops the placement service before the spare leaves.
  void migrate_into_domain_with_two_members() {
    ASSERT_TRUE(run_command(Command::kMigrate, *destination));
    ASSERT_TRUE(
        cluster->run_until([&] { return count_members_in_destination_domain() == 3; }, 10s));
    stop_placement();
    ASSERT_TRUE(write_block(*destination));
    ASSERT_TRUE(simulation->run_for(1s));
  }

  Host* destination = nullptr;
};

TEST_P(DomainScenarioTest, OneDomainAcknowledgesNoWrite) {
  ASSERT_NO_FATAL_FAILURE(migrate_into_domain_with_two_members());
  partition_destination_from_other_domains();
  EXPECT_FALSE(write_block(*destination));
  get_fabric().heal_partitions();
  start_placement();
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(DomainScenarioTest, OwnerThatReachesOneDomainExcludesTheOtherMembers) {
  ASSERT_NO_FATAL_FAILURE(migrate_into_domain_with_two_members());
  ASSERT_EQ(volume->record.members_size(), 2 * kCopyCount);
  partition_destination_from_other_domains();
  EXPECT_FALSE(write_block(*destination));
  EXPECT_TRUE(cluster->run_until(
      [&] { return count_member_hosts(volume->record, &proto::Member::is_excluded) == kCopyCount; },
      10s));
  get_fabric().heal_partitions();
  start_placement();
  EXPECT_TRUE(simulation->check_recovery());
}

// Known issue L80: a seal needs all hosts but two, whatever their domains.
TEST_P(DomainScenarioTest, TakeoverSurvivesTheLossOfADomainDuringAMove) {
  owner = &get_owner();
  ASSERT_NO_FATAL_FAILURE(migrate_into_domain_with_two_members());
  for (const auto& host : cluster->hosts) {
    if (host->get_domain() == destination->get_domain()) host->get_process().crash();
  }
  start_placement();
  ASSERT_TRUE(simulation->run_for(20s));
  const bool is_attached = run_command(Command::kForcedAttach, *owner);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_attached) << "L80", "L80");
  check_recovery_after_healing();
}

// Known issue L80: a takeover copies the tail only to the members that answer.
TEST_P(DomainScenarioTest, TakeoverAdoptsNoWriteThatOnlyOneDomainHas) {
  ASSERT_NO_FATAL_FAILURE(migrate_into_domain_with_two_members());
  std::set<std::string> domain_hosts;
  for (const auto& host : cluster->hosts) {
    if (host->get_domain() != destination->get_domain()) continue;
    domain_hosts.insert(host->get_name());
    partition_from_other_domains(*host);
  }
  ASSERT_FALSE(write_block(*destination));
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_TRUE(volume->durability.has_copy_outside(domain_hosts));
  destination->get_process().crash();
  destination->start_daemon();
  ASSERT_TRUE(simulation->run_for(20s));
  const bool has_copy = volume->durability.has_copy_outside(domain_hosts);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_copy) << "L80", "L80");
  start_placement();
  check_recovery_after_healing();
}

// Known issue G155: the owner has had no time to exclude the three members.
TEST_P(DomainScenarioTest, OwnerRestartsJustAfterTheLossOfItsOtherDomains) {
  ASSERT_NO_FATAL_FAILURE(migrate_into_domain_with_two_members());
  for (const proto::Member& member : volume->record.members()) {
    Host& host = cluster->get_host(member.host());
    if (host.get_domain() != destination->get_domain()) host.get_process().crash();
  }
  destination->get_process().crash();
  destination->start_daemon();
  start_placement();
  ASSERT_TRUE(simulation->run_for(20s));
  const bool has_read = run_request(*destination, RequestKind::kRead, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_read) << "G155", "G155");
  check_recovery_after_healing();
}

TEST_P(DomainScenarioTest, SpareLeavesTheDomainOfAPreparedDestination) {
  ASSERT_TRUE(run_command(Command::kPrepareMigration, *destination));
  ASSERT_NE(get_role(*destination), proto::ROLE_UNSPECIFIED);
  EXPECT_TRUE(cluster->run_until([&] { return count_members_in_destination_domain() == 2; }, 5s));
}

TEST_P(DomainScenarioTest, PreparationFailsIfItsDestinationReachesOneDomain) {
  for (Host* host : list_hosts(proto::ROLE_FULL)) {
    if (host->get_domain() == destination->get_domain())
      ASSERT_TRUE(run_command(Command::kMigrate, *host));
  }
  ASSERT_TRUE(simulation->run_for(1s));
  partition_destination_from_other_domains();
  EXPECT_FALSE(run_command(Command::kPrepareMigration, *destination));
  EXPECT_TRUE(write_block(get_owner()));
}

INSTANTIATE_TEST_SUITE_P(Seed, DomainScenarioTest, ::testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace remora::sim
