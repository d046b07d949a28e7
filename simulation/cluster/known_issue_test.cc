// Expected failures for open bugs of journal/bugs/README.md that need no other suite's fixture.
#include <absl/strings/match.h>
#include <gtest/gtest-spi.h>

#include <deque>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "node/duplicate_host_check.h"
#include "proto/admin.pb.h"
#include "simulation/cluster/idle_cluster_fixture.h"

namespace remora::sim {
namespace {

// The first check of a daemon that has the name and certificate of `host`, and no store.
struct DuplicateHost {
  DuplicateHost(Environment& environment, const Host& host, const std::string& listen_address)
      : process(environment.scheduler, "duplicate"),
        network(environment.fabric, process, {host.get_name(), PeerRole::kHost}),
        key_values(environment.etcd, process),
        check(process, network, key_values, {},
              {.host_name = host.get_name(), .listen_address = listen_address}) {
    check.start([this](const absl::Status& status) { result = status; });
  }

  Process process;
  SimulatedNetwork network;
  SimulatedKeyValueStore key_values;
  DuplicateHostCheck check;
  std::optional<absl::Status> result;
};

class KnownIssueTest : public IdleClusterFixture {
 protected:
  absl::Status check_duplicate_host(const std::string& listen_address) {
    const DuplicateHost& duplicate =
        duplicates_.emplace_back(cluster->environment, *owner, listen_address);
    EXPECT_TRUE(cluster->run_until([&] { return duplicate.result.has_value(); }, 20s));
    return duplicate.result.value_or(absl::DeadlineExceededError(""));
  }

  absl::StatusOr<proto::VolumeStatus> fetch_volume_status() {
    proto::NamedVolumeRequest request;
    request.set_name(volume->record.name());
    std::optional<absl::StatusOr<proto::VolumeStatus>> result;
    simulation->get_operator().get_leader_channel().call(
        rpc::kShowVolume, request, 10s,
        [&](const absl::StatusOr<proto::VolumeStatus>& status) { result = status; });
    EXPECT_TRUE(cluster->run_until([&] { return result.has_value(); }, 20s));
    return result.value_or(absl::DeadlineExceededError(""));
  }

  bool is_lost_in_recovery(const Host& host) {
    const auto record = metadata::decode_value<proto::HostRecord>(
        cluster->environment.etcd.read(metadata::get_host_key(host.get_name())));
    return record.ok() && record->is_lost_in_recovery();
  }

  // Loses etcd and all members, and restores the volume with `--lost` for `first_peer` only.
  // If `is_repeated`, an earlier recovery has named every member `--lost`.
  void recover_without_first_peer(bool is_repeated) {
    ASSERT_NO_FATAL_FAILURE(start_idle_cluster(7));
    std::set<std::string> member_hosts;
    for (const proto::Member& member : volume->record.members()) member_hosts.insert(member.host());
    for (const std::string& host : member_hosts) cluster->get_host(host).set_absent(true);
    restore_backup({});
    ASSERT_TRUE(simulation->run_for(5s));
    MetadataLoss& metadata_loss = simulation->get_metadata_loss();
    if (is_repeated) ASSERT_TRUE(metadata_loss.run_partial_recovery(member_hosts));
    member_hosts.erase(first_peer->get_name());
    for (const std::string& host : member_hosts) cluster->get_host(host).set_absent(false);
    ASSERT_TRUE(simulation->run_for(5s));
    ASSERT_TRUE(metadata_loss.run_partial_recovery({first_peer->get_name()}));
    ASSERT_TRUE(simulation->run_for(30s));
  }

 private:
  std::deque<DuplicateHost> duplicates_;
};

// G246: a daemon that has the recorded address is taken for a restart.
TEST_P(KnownIssueTest, DuplicateHostWithTheSameAddressIsRefused) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  ASSERT_TRUE(absl::IsFailedPrecondition(check_duplicate_host("10.0.0.2:7000")));
  const absl::Status status = check_duplicate_host(owner->get_address());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()) << "G246", "G246");
}

// G246: etcd has no record of the host.
TEST_P(KnownIssueTest, DuplicateHostIsRefusedBeforeTheHostReachesAnEmptyEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  owner->get_key_values().set_reachable(false);
  restore_backup({});
  const absl::Status status = check_duplicate_host("10.0.0.2:7000");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()) << "G246", "G246");
}

// W212: only a process that knows a later state detects the rollback.
TEST_P(KnownIssueTest, RolledBackEtcdReportsNoAttachedVolumeAsDetached) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  ASSERT_TRUE(run_command(Command::kDetach, *owner));
  const KeyValueService::Backup backup = cluster->environment.etcd.take_backup();
  ASSERT_TRUE(run_command(Command::kAttach, *owner));
  for (const auto& host : cluster->hosts) host->get_key_values().set_reachable(false);
  stop_placement();
  restore_backup(backup);
  start_placement();
  ASSERT_TRUE(simulation->run_for(10s));

  const auto status = fetch_volume_status();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok() && status->owner().empty()) << "W212", "W212");

  owner->get_process().crash();
  owner->get_key_values().set_reachable(true);
  owner->start_daemon();
  EXPECT_TRUE(cluster->run_until([&] { return cluster->monitor.is_metadata_frozen(); }, 30s));
}

// G239: the deadline of a command does not depend on etcd's latency.
TEST_P(KnownIssueTest, CommandOnASlowEtcdSucceedsOrNamesEtcd) {
  ASSERT_NO_FATAL_FAILURE(start_idle_cluster(3));
  const KeyValueOptions options{.latency = {2500ms, 2500ms}, .timeout = 12s};
  for (const auto& host : cluster->hosts) host->get_key_values().get_options() = options;
  cluster->placements.at(0)->get_key_values().get_options() = options;
  Operator& client = simulation->get_operator();
  client.send_command(Command::kMigrate, *volume, first_peer->get_name());
  client.send_command(Command::kDetach, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 120s));
  const absl::Status& status = client.get_last_status();
  ASSERT_TRUE(status.ok() || absl::IsAborted(status)) << status;
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(status.ok() || absl::StrContains(status.message(), "etcd")) << "G239", "G239");
}

// The control of G255: the same faults without the earlier recovery.
TEST_P(KnownIssueTest, FirstRecoveryEndsTheWaitForALostHost) {
  ASSERT_NO_FATAL_FAILURE(recover_without_first_peer(/*is_repeated=*/false));
  EXPECT_TRUE(is_lost_in_recovery(*first_peer));
  EXPECT_TRUE(write_block(*owner));
}

// G255: only a recovery that detects a loss of etcd sets `is_lost_in_recovery`.
TEST_P(KnownIssueTest, RepeatedRecoveryEndsTheWaitForALostHost) {
  ASSERT_NO_FATAL_FAILURE(recover_without_first_peer(/*is_repeated=*/true));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_lost_in_recovery(*first_peer)) << "G255", "G255");
  const auto status = fetch_volume_status();
  ASSERT_TRUE(status.ok()) << status.status();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status->wait_reason(), ""),
                          "has lost its store: it cannot return");

  simulation->get_operator().remove_host(first_peer->get_name());
  ASSERT_TRUE(simulation->run_for(5s));
  EXPECT_TRUE(write_block(*owner));
}

INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
