// Guests' latency and throughput in simulated time, beside slow devices and busy neighbours.
#include "simulation/cluster/convergence.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

struct Load {
  MonitoredVolume* volume = nullptr;
  RequestKind kind = RequestKind::kWrite;
  uint64_t size_bytes = 8 * kKiB;
  size_t queue_depth = 1;
  Duration mean_interval{};  // Makes the load open loop.
};

struct LoadResult {
  Duration get_percentile(size_t percent) {
    std::ranges::sort(latencies);
    return latencies.at((latencies.size() - 1) * percent / 100);
  }

  std::vector<Duration> latencies;
  bool is_running = true;
};

class LatencyScenarioTest : public ScenarioFixture {
 protected:
  // Attaches two volumes to one host.
  void start_idle_volumes(const DiskOptions& disk, size_t host_count = kCopyCount,
                          size_t hosts_per_domain = 1) {
    ASSERT_NO_FATAL_FAILURE(start_cluster(host_count, [&](Parameters& parameters) {
      parameters.volume_count = 2;
      parameters.domain_count = host_count / hosts_per_domain;
      remove_random_delays(parameters);
      parameters.store = {.is_thin = false, .segment_bytes = 8 * kMiB};
      parameters.disk_bytes = 4 * kGiB;
    }));
    cluster->parameters.workload.is_running = false;
    neighbour = cluster->monitor.list_live_volumes().back();
    simulation->get_operator().send_command(Command::kMigrate, *neighbour, get_owner().get_name());
    ASSERT_TRUE(simulation->run_for(5s));
    ASSERT_TRUE(simulation->poll_until_resolved([&] { return describe_divergence(*cluster); }));
    for (const auto& host : cluster->hosts) get_disk(*host).get_options() = disk;
    run_load({.volume = volume}, 1ms);
    run_load({.volume = neighbour}, 1ms);
    ASSERT_TRUE(simulation->run_for(1s));
  }

  std::shared_ptr<LoadResult> start_load(const Load& load) {
    auto result = std::make_shared<LoadResult>();
    for (size_t index = 0; index < load.queue_depth; ++index) send_request(load, result);
    return result;
  }
  LoadResult run_load(const Load& load, Duration duration) {
    const std::shared_ptr<LoadResult> result = start_load(load);
    EXPECT_TRUE(simulation->run_for(duration));
    result->is_running = false;
    EXPECT_TRUE(
        cluster->run_until([&] { return cluster->find_guest(*load.volume)->is_idle(); }, 60s));
    return *result;
  }
  uint64_t count_disk_reads() {
    uint64_t read_count = 0;
    for (const auto& host : cluster->hosts) read_count += get_disk(*host).get_counters().read_count;
    return read_count;
  }
  static SimulatedDisk& get_disk(Host& host) { return host.get_device().get_disk(); }

  // Requires 88% of a saturating volume's throughput, and `max_factor` times a quiet one's p99.
  // The limits lie just outside the spread between seeds in journal/sharing-a-host.md. They detect
  // a regression; they are not the targets.
  void check_sharing(RequestKind kind, double max_factor) {
    const Load busy{.volume = volume, .kind = kind, .queue_depth = 256};
    const Load quiet{.volume = neighbour, .kind = kind, .mean_interval = 2ms};
    const Duration p99_alone = run_load(quiet, 5s).get_percentile(99);
    ASSERT_TRUE(simulation->run_for(1s));
    // Extrapolated to 800 ms. The requests that are in flight at the end count only once.
    const size_t count_alone = 4 * run_load(busy, 200ms).latencies.size() - 3 * busy.queue_depth;
    const std::shared_ptr<LoadResult> quiet_result = start_load(quiet);
    run_load({.volume = volume, .kind = kind}, 20ms);
    const size_t count_shared = run_load(busy, 800ms).latencies.size();
    fmt::print("request_count: {} alone, {} shared; the neighbour's p99_us: {} alone, {} shared\n",
               count_alone, count_shared, p99_alone / 1us, quiet_result->get_percentile(99) / 1us);
    EXPECT_GE(count_shared, count_alone * 88 / 100);
    EXPECT_LE(quiet_result->get_percentile(99) / 1.0us, max_factor * p99_alone / 1us);
  }

  MonitoredVolume* neighbour = nullptr;

 private:
  void send_request(const Load& load, const std::shared_ptr<LoadResult>& result) {
    if (!result->is_running) return;
    Scheduler& scheduler = cluster->environment.scheduler;
    const uint64_t size_bytes = std::min(load.size_bytes, load.volume->record.size_bytes());
    cluster->find_guest(*load.volume)
        ->schedule_request(load.kind, {0, size_bytes / kSectorBytes},
                           [=, this, &scheduler, start_time = scheduler.get_time()] {
                             result->latencies.push_back(scheduler.get_time() - start_time);
                             if (load.mean_interval == 0s) send_request(load, result);
                           });
    if (load.mean_interval == 0s) return;
    scheduler.schedule(scheduler.get_random().draw_duration(0s, 2 * load.mean_interval),
                       [=, this] { send_request(load, result); });
  }
};

TEST_P(LatencyScenarioTest, StatisticsNameTwoSlowMembersUntilTheyRecover) {
  ASSERT_NO_FATAL_FAILURE(start_idle_volumes({}, 5));
  const std::vector<Host*> slow_hosts = list_hosts(proto::ROLE_FULL);
  ASSERT_EQ(slow_hosts.size(), 2);
  for (const bool is_fault_active : {true, false}) {
    for (Host* host : slow_hosts) {
      get_disk(*host).get_options() =
          is_fault_active ? DiskOptions{.latency = {24ms, 24ms}} : DiskOptions();
    }
    run_load({.volume = volume, .mean_interval = 20ms}, 11s);
    const auto attachments = fetch_statistics(get_owner())->attachments();
    const auto attachment =
        std::ranges::find(attachments, volume->record.name(), &proto::AttachmentStatistics::volume);
    ASSERT_EQ(attachment->members_size(), 5);
    for (const proto::MemberStatistics& member : attachment->members()) {
      const Host& host = cluster->get_host(member.host());
      const bool is_slow = is_fault_active && std::ranges::count(slow_hosts, &host) != 0;
      const proto::StoreLoad store = fetch_statistics(host)->stores(0).load();
      EXPECT_EQ(member.is_slow(), is_slow) << member.host();
      EXPECT_EQ(Duration(member.write_latency().recent_mean_ns()) > 20ms, is_slow);
      EXPECT_EQ(Duration(store.write_latency().recent_mean_ns()) > 20ms, is_slow);
    }
  }
}

TEST_P(LatencyScenarioTest, SlowMemberDelaysNoWriteInAClusterOfThreeDomains) {
  ASSERT_NO_FATAL_FAILURE(start_idle_volumes({}, 6, /*hosts_per_domain=*/2));
  SimulatedDisk& slow_disk = get_disk(*list_hosts(proto::ROLE_FULL).at(0));
  slow_disk.get_options() = {.latency = {200ms, 200ms}};
  const Load load{.volume = volume, .mean_interval = 50ms};
  EXPECT_LT(run_load(load, 5s).get_percentile(50), 10ms);
}

TEST_P(LatencyScenarioTest, ReadsAvoidASlowLocalDiskAndReturnToItLater) {
  ASSERT_NO_FATAL_FAILURE(start_idle_volumes({}));
  SimulatedDisk& disk = get_disk(get_owner());
  const Load reads{.volume = volume, .kind = RequestKind::kRead, .mean_interval = 1ms};
  for (const DiskOptions& options :
       {DiskOptions{.latency = {200ms, 200ms}}, DiskOptions{.operation_time = 50ms}}) {
    disk.get_options() = options;
    LoadResult result = run_load(reads, 3s);
    EXPECT_LT(result.get_percentile(95) / 1us, 500);
    EXPECT_LT(result.get_percentile(100) / 1us, 3000);

    disk.get_options() = {};
    run_load(reads, 3s);
    const uint64_t initial_count = disk.get_counters().read_count;
    const size_t read_count = run_load(reads, 100ms).latencies.size();
    EXPECT_GE(disk.get_counters().read_count - initial_count, read_count);
  }
  EXPECT_TRUE(simulation->check_recovery());
}

TEST_P(LatencyScenarioTest, ReadsStayLocalWhenEveryDiskHasALongTail) {
  ASSERT_NO_FATAL_FAILURE(start_idle_volumes({.latency = {100us, 400us, 0.25, 15ms}}));
  const DiskCounters& local = get_disk(get_owner()).get_counters();
  const uint64_t initial_count = count_disk_reads() - local.read_count;
  const Load reads{.volume = volume,
                   .kind = RequestKind::kRead,
                   .size_bytes = kBlockBytes,
                   .mean_interval = 200us};
  const size_t read_count = run_load(reads, 4s).latencies.size();
  const uint64_t remote_count = count_disk_reads() - local.read_count - initial_count;
  fmt::print("read_count={} remote_count={}\n", read_count, remote_count);
  EXPECT_LT(remote_count, read_count / 100);
}

TEST_P(LatencyScenarioTest, PartialWritesDoNotWaitForASlowLocalDisk) {
  ASSERT_NO_FATAL_FAILURE(start_idle_volumes({}, /*host_count=*/4));
  get_disk(get_owner()).get_options().latency = {200ms, 200ms};
  LoadResult result =
      run_load({.volume = volume, .size_bytes = kSectorBytes, .mean_interval = 10ms}, 3s);
  EXPECT_LT(result.get_percentile(100) / 1ms, 20);
}

TEST_P(LatencyScenarioTest, HedgesAddLittleLoadWhenEveryDiskIsSlow) {
  ASSERT_NO_FATAL_FAILURE(start_idle_volumes({}));
  for (const auto& host : cluster->hosts) get_disk(*host).get_options().latency = {50ms, 100ms};
  const uint64_t initial_count = count_disk_reads();
  const size_t read_count = run_load({.volume = volume,
                                      .kind = RequestKind::kRead,
                                      .size_bytes = kBlockBytes,
                                      .queue_depth = 128},
                                     6s)
                                .latencies.size();
  EXPECT_LT(count_disk_reads() - initial_count, read_count * 5 / 4);
}

TEST_P(LatencyScenarioTest, WritesShareADisk) {
  ASSERT_NO_FATAL_FAILURE(
      start_idle_volumes({.latency = {150us, 400us}, .bytes_per_second = 450 * kMiB}));
  check_sharing(RequestKind::kWrite, 2.25);
}

TEST_P(LatencyScenarioTest, WritesShareAFastDevice) {
  ASSERT_NO_FATAL_FAILURE(
      start_idle_volumes({.latency = {15us, 30us}, .bytes_per_second = 450 * kMiB}));
  check_sharing(RequestKind::kWrite, 2.8);
}

TEST_P(LatencyScenarioTest, ReadsShareADisk) {
  ASSERT_NO_FATAL_FAILURE(
      start_idle_volumes({.latency = {150us, 400us}, .bytes_per_second = 450 * kMiB}));
  check_sharing(RequestKind::kRead, 1.5);
}

INSTANTIATE_TEST_SUITE_P(Seed, LatencyScenarioTest, ::testing::Range<uint64_t>(1, 2));

}  // namespace
}  // namespace remora::sim
