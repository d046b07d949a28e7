// The serial steps of a migration's pause, in simulated time. docs/guarantees.md lists the counts.
#include "node/peer_connector.h"
#include "replication/owner/fair_share.h"
#include "simulation/cluster/convergence.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

constexpr Duration kRoundTrip = 3ms;
// All syncs of a pause together are shorter than a round trip, so one duration shows both counts.
constexpr Duration kSyncLatency = 300us;
constexpr size_t kQueueDepth = 256;

enum class Mode : uint8_t { kFirstWrite, kPrepared, kUnprepared };

class MigrationPauseTest : public ScenarioFixture {
 protected:
  void start_hosts(size_t host_count = 7) {
    ASSERT_NO_FATAL_FAILURE(start_cluster(host_count, [](Parameters& parameters) {
      remove_random_delays(parameters);
      parameters.volume_count = 2;
      parameters.has_clock_drift = false;
      parameters.store = {.is_thin = false, .segment_bytes = 8 * kMiB};
      parameters.disk_bytes = 4 * kGiB;
    }));
    cluster->parameters.workload.is_running = false;
    neighbour = cluster->monitor.list_live_volumes().back();
    simulation->get_operator().send_command(Command::kMigrate, *neighbour, get_owner().get_name());
    ASSERT_TRUE(simulation->run_for(5s));
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    // TCP and TLS take a round trip each, of which the connection attempt models a half.
    cluster->environment.fabric.get_options() = {.latency = {kRoundTrip / 2, kRoundTrip / 2},
                                                 .window_bytes = 16 * kMiB,
                                                 .handshake_duration = kRoundTrip * 3 / 2};
    set_disk_latency({kSyncLatency, kSyncLatency});
    // Closes the idle connections.
    ASSERT_TRUE(simulation->run_for(2 * rpc::HostChannels::kSweepInterval + 1s));
    source = cluster->find_guest(*volume);
  }

  void set_disk_latency(const Latency& latency) {
    for (const auto& host : cluster->hosts)
      host->get_device().get_disk().get_options() = {.latency = latency};
  }

  void run_command(Command command, const Host& host) {
    Operator& client = simulation->get_operator();
    client.send_command(command, *volume, host.get_name());
    ASSERT_TRUE(cluster->run_until([&] { return client.get_pending_count() == 0; }, 5s));
    ASSERT_EQ(client.get_last_status(), absl::OkStatus());
  }

  // Keeps `queue_depth` writes in flight while `is_running` is true.
  void start_writes(Guest& guest, size_t queue_depth, uint64_t size_bytes, const bool& is_running) {
    for (size_t index = 0; index < queue_depth; ++index) {
      guest.schedule_request(RequestKind::kWrite, {0, size_bytes / kSectorBytes},
                             [=, this, &guest, &is_running] {
                               if (is_running) start_writes(guest, 1, size_bytes, is_running);
                             });
    }
  }

  Duration get_time() { return cluster->environment.scheduler.get_time(); }

  // Returns the host without a member whose name follows the owner's. In a large cluster its
  // PeerConnector omits the owner.
  Host& find_destination() {
    std::vector<Host*> hosts = list_hosts(proto::ROLE_UNSPECIFIED);
    std::ranges::sort(hosts, {}, &Host::get_name);
    const auto next = std::ranges::upper_bound(hosts, get_owner().get_name(), {}, &Host::get_name);
    return next == hosts.end() ? *hosts.front() : **next;
  }

  // Returns the time until the destination's first write has completed.
  Duration measure_switchover(Mode mode, Duration preparation_duration = 500ms) {
    first_write_time.reset();
    Host& destination = find_destination();
    // A host's relay always has a recent reading of the leader's clock.
    run_command(Command::kShow, destination);
    if (mode != Mode::kUnprepared) run_command(Command::kPrepareMigration, destination);
    EXPECT_TRUE(simulation->run_for(preparation_duration));
    const Duration start_time = get_time();
    if (mode != Mode::kFirstWrite) run_command(Command::kMigrate, destination);
    for (const auto& [id, guest] : destination.get_guests()) {
      if (&guest->get_volume() != volume) continue;
      volume->ownership.allow_writes(id);
      guest->schedule_request(RequestKind::kWrite, {0, kSectorsPerBlock},
                              [this] { first_write_time = get_time(); });
    }
    EXPECT_TRUE(cluster->run_until([&] { return first_write_time.has_value(); }, 5s));
    return first_write_time.value_or(get_time()) - start_time;
  }

  static void expect_counts(Duration pause, int round_trip_count, int sync_count) {
    EXPECT_EQ(pause / kRoundTrip, round_trip_count);
    EXPECT_EQ(pause % kRoundTrip / kSyncLatency, sync_count);
  }

  // Runs a guest for `duration`. Returns how long its stop then waits.
  Duration measure_drain(Duration duration, size_t queue_depth, uint64_t size_bytes) {
    is_source_running = true;
    start_writes(*source, queue_depth, size_bytes, is_source_running);
    EXPECT_TRUE(simulation->run_for(duration));
    is_source_running = false;
    const Duration start_time = get_time();
    EXPECT_TRUE(cluster->run_until([&] { return source->is_idle(); }, 5s));
    return get_time() - start_time;
  }

  // Subjects the volume to the FairShare, and lets that measure its base latency.
  void start_neighbour() {
    start_writes(*cluster->find_guest(*neighbour), 1, kBlockBytes, is_neighbour_running);
    measure_drain(1s, 1, kBlockBytes);
  }

  MonitoredVolume* neighbour = nullptr;
  Guest* source = nullptr;
  std::optional<Duration> first_write_time;
  bool is_source_running = true;
  const bool is_neighbour_running = true;
};

TEST_P(MigrationPauseTest, CountsOfASwitchoverByTheFirstWrite) {
  ASSERT_NO_FATAL_FAILURE(start_hosts());
  expect_counts(measure_switchover(Mode::kFirstWrite), 3, 2);
}

// Each sync can wait for one batch that the new member has caused. Such a wait depends on the
// switchover's start time, whereas an additional step would lengthen the shortest pause too.
TEST_P(MigrationPauseTest, CountsOfASwitchoverAtTheStartOfTheCopy) {
  constexpr int kRoundTripCount = 3;
  constexpr int kSyncCount = 2;
  Duration min_pause = Duration::max();
  for (Duration preparation = 5ms; preparation <= 8ms; preparation += 2 * kSyncLatency) {
    SCOPED_TRACE(fmt::format("preparation_us={}", preparation / 1us));
    ASSERT_NO_FATAL_FAILURE(start_hosts());
    const Duration pause = measure_switchover(Mode::kFirstWrite, preparation);
    EXPECT_EQ(pause / kRoundTrip, kRoundTripCount);
    EXPECT_LE(pause % kRoundTrip / kSyncLatency, 2 * kSyncCount);
    EXPECT_EQ(simulation->get_result().violation, "");
    min_pause = std::min(min_pause, pause);
  }
  expect_counts(min_pause, kRoundTripCount, kSyncCount);
}

TEST_P(MigrationPauseTest, CountsOfAPreparedCommand) {
  ASSERT_NO_FATAL_FAILURE(start_hosts());
  expect_counts(measure_switchover(Mode::kPrepared), 5, 2);
}

TEST_P(MigrationPauseTest, CountsOfAnUnpreparedCommandWithoutAnyConnection) {
  ASSERT_NO_FATAL_FAILURE(start_hosts(PeerConnector::kMaxPeerCount + 8));
  expect_counts(measure_switchover(Mode::kUnprepared), 9, 3);
}

TEST_P(MigrationPauseTest, FairShareHardlyDelaysTheStopOfAPreparedSource) {
  ASSERT_NO_FATAL_FAILURE(start_hosts());
  ASSERT_NO_FATAL_FAILURE(run_command(Command::kPrepareMigration, find_destination()));
  start_neighbour();
  // The longer latencies are those of a device on which other volumes have a queue.
  for (const auto& [sync_latency, size_bytes] :
       {std::pair<Duration, uint64_t>(kSyncLatency, 16 * kKiB),
        {9ms, 16 * kKiB},
        {20ms, 4 * kKiB}}) {
    SCOPED_TRACE(fmt::format("sync_latency_us={}", sync_latency / 1us));
    set_disk_latency({sync_latency, sync_latency});
    // A write can wait for the store's previous batch.
    const Duration round_duration = kRoundTrip + 2 * sync_latency;
    // A round's replies arrive in one iteration, and a round is running when the queue fills.
    const uint64_t max_round_count =
        (kQueueDepth * size_bytes / FairShare::kMaxIterationWriteBytes) + 1;
    constexpr int kStopCount = 10;
    Duration total_drain{};
    for (int index = 0; index < kStopCount; ++index) {
      measure_drain(100ms, kQueueDepth / 8, size_bytes);
      const Duration drain = measure_drain(1ms + index * 6ms, kQueueDepth, size_bytes);
      EXPECT_LE(drain / 1us, max_round_count * round_duration / 1us);
      total_drain += drain;
    }
    EXPECT_LE(total_drain / kStopCount / 1us, 2 * round_duration / 1us);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, MigrationPauseTest, ::testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace remora::sim
