#include "replication/owner/fair_share.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "simulation/io/process.h"

namespace remora {
namespace {

using Direction = FairShare::Direction;

// Serves requests one at a time, and answers after a further `latency`.
struct Bottleneck {
  static constexpr Duration kServiceTime = 10us;

  Duration latency{};
  Instant idle_time;
  Duration service_time = kServiceTime;
  uint64_t request_bytes = kBlockBytes;
  uint64_t max_volume_bytes = UINT64_MAX;  // In flight.
};

// Always has a read waiting.
class SaturatingVolume {
 public:
  SaturatingVolume(EventLoop& loop, Bottleneck& bottleneck)
      : loop_(loop), bottleneck_(bottleneck), share_(loop) {
    start_requests();
  }

  int64_t completion_count = 0;
  Duration total_latency{};

 private:
  void start_requests() {
    share_.record_sharing();
    for (; bytes_in_flight_ < bottleneck_.max_volume_bytes &&
           share_.admit_request(Direction::kRead, bytes_in_flight_);
         bytes_in_flight_ += bottleneck_.request_bytes) {
      share_.record_start(Direction::kRead, bytes_in_flight_, bottleneck_.request_bytes);
      const Instant start_time = loop_.get_time();
      bottleneck_.idle_time =
          std::max(bottleneck_.idle_time, start_time) + bottleneck_.service_time;
      loop_.start_timer(bottleneck_.idle_time + bottleneck_.latency, [this, start_time] {
        bytes_in_flight_ -= bottleneck_.request_bytes;
        ++completion_count;
        total_latency += loop_.get_time() - start_time;
        share_.record_completion(Direction::kRead, start_time, loop_.get_time());
        start_requests();
      });
    }
  }

  EventLoop& loop_;
  Bottleneck& bottleneck_;
  FairShare share_;
  uint64_t bytes_in_flight_ = 0;
};

// Writes 4 KiB 20,000 times a second, whatever its latency.
class DatabaseVolume {
 public:
  DatabaseVolume(EventLoop& loop, Duration latency) : latency(latency), loop_(loop), share_(loop) {
    schedule_arrival();
  }

  Duration latency;
  Duration max_wait{};  // For admission.

 private:
  void schedule_arrival() {
    const Duration interval(static_cast<int64_t>(intervals_ns_(random_)));
    loop_.start_timer(loop_.get_time() + interval, [this] {
      arrival_times_.push_back(loop_.get_time());
      start_requests();
      schedule_arrival();
    });
  }

  void start_requests() {
    share_.record_sharing();
    const Instant now = loop_.get_time();
    while (!arrival_times_.empty() && share_.admit_request(Direction::kWrite, bytes_in_flight_)) {
      max_wait = std::max(max_wait, now - arrival_times_.front());
      arrival_times_.pop_front();
      share_.record_start(Direction::kWrite, bytes_in_flight_, kBlockBytes);
      bytes_in_flight_ += kBlockBytes;
      loop_.start_timer(now + latency, [this, now] {
        bytes_in_flight_ -= kBlockBytes;
        share_.record_completion(Direction::kWrite, now, loop_.get_time());
        start_requests();
      });
    }
  }

  EventLoop& loop_;
  FairShare share_;
  std::mt19937 random_{1};
  std::exponential_distribution<double> intervals_ns_{1.0 / 50'000};
  std::deque<Instant> arrival_times_;
  uint64_t bytes_in_flight_ = 0;
};

class FairShareTest : public testing::Test {
 protected:
  // Returns the bytes that start at once, of 16 MiB.
  uint64_t start_burst(Direction direction, uint64_t bytes_in_flight = 0) {
    uint64_t size_bytes = 0;
    for (; size_bytes < 16 * kMiB && share.admit_request(direction, bytes_in_flight + size_bytes);
         size_bytes += kBlockBytes) {
      share.record_start(direction, bytes_in_flight + size_bytes, kBlockBytes);
    }
    return size_bytes;
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  FairShare share{process};
};

TEST_F(FairShareTest, LimitsAnIdleVolumeOnlyWhileItHasActiveNeighbours) {
  EXPECT_EQ(start_burst(Direction::kRead), 16 * kMiB);
  share.record_sharing();
  EXPECT_EQ(start_burst(Direction::kRead), DelayWindow::kIdleBytes);
  EXPECT_EQ(start_burst(Direction::kWrite), DelayWindow::kIdleBytes);
  scheduler.run_for(FairShare::kSharingMemory);
  EXPECT_EQ(start_burst(Direction::kRead), 16 * kMiB);
}

TEST_F(FairShareTest, LimitsTheWritesOfOneIteration) {
  constexpr uint64_t kLimitBytes = FairShare::kMaxIterationWriteBytes;
  EXPECT_EQ(start_burst(Direction::kWrite), kLimitBytes);
  EXPECT_TRUE(share.admit_request(Direction::kWrite, 0));
  scheduler.run_for(1ms);
  EXPECT_EQ(start_burst(Direction::kWrite, kLimitBytes), kLimitBytes);
}

TEST_F(FairShareTest, KeepsADatabaseRateWhileOthersDelayIt) {
  Bottleneck bottleneck{.latency = 100us};
  SaturatingVolume volume(process, bottleneck);
  scheduler.run_for(1s);
  bottleneck.latency = 5ms;
  scheduler.run_for(200ms);
  volume.completion_count = 0;
  scheduler.run_for(1s);
  EXPECT_GT(volume.completion_count, 20'000);
}

TEST_F(FairShareTest, DelaysADatabaseByLessThanItsLatency) {
  constexpr Duration kLatency = 3ms;
  // A new owner, and one whose member is replaced by a distant one.
  for (const Duration first_latency : {kLatency, Duration(300us)}) {
    DatabaseVolume volume(process, first_latency);
    scheduler.run_for(1s);
    volume.latency = kLatency;
    scheduler.run_for(10s);
    EXPECT_LT(volume.max_wait / 1us, kLatency / 1us) << "first_latency_us=" << first_latency / 1us;
    process.crash();
    process.restart();
  }
}

TEST_F(FairShareTest, KeepsADatabaseRateAtAHighLatencyThatItDoesNotCause) {
  Bottleneck bottleneck{.latency = 2ms};
  SaturatingVolume volume(process, bottleneck);
  scheduler.run_for(2s);
  for (const Duration latency : {30ms, 60ms}) {
    bottleneck.latency = latency;
    scheduler.run_for(50 * latency);
    volume.completion_count = 0;
    scheduler.run_for(100 * latency);
    EXPECT_GT(volume.completion_count / 100, 256) << "latency_ms=" << latency / 1ms;
  }
}

// P37, expected to fail: only its smallest window shows that a high latency is not its own.
TEST_F(FairShareTest, KeepsADatabaseRateWhenItsLatencyRisesForASecond) {
  DatabaseVolume volume(process, 2ms);
  scheduler.run_for(1s);
  volume.latency = 22ms;
  scheduler.run_for(1s);
  volume.latency = 2ms;
  scheduler.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(volume.max_wait / 1ms, 100) << "P37", "P37");
}

TEST_F(FairShareTest, KeepsTheQueueShortAfterASlowFirstRequest) {
  Bottleneck bottleneck{
      .latency = 600us, .idle_time = process.get_time() + 50ms, .max_volume_bytes = kMiB};
  SaturatingVolume volume(process, bottleneck);
  scheduler.run_for(1s);
  volume.completion_count = 0;
  volume.total_latency = {};
  scheduler.run_for(1s);
  EXPECT_LT(volume.total_latency / volume.completion_count / 1us, 2 * bottleneck.latency / 1us);
}

TEST_F(FairShareTest, KeepsTheQueueShortAtABottleneckBelowTheGuaranteedRate) {
  // Both serve about 60 MiB/s. The smallest windows of three volumes fill 6 and 3 ms.
  for (const auto& [request_bytes, service_time, max_latency] :
       {std::tuple<uint64_t, Duration, Duration>(128 * kKiB, 2ms, 15ms), {4 * kKiB, 64us, 40ms}}) {
    Bottleneck bottleneck{.service_time = service_time, .request_bytes = request_bytes};
    std::deque<SaturatingVolume> volumes;
    for (int index = 0; index < 3; ++index) volumes.emplace_back(process, bottleneck);
    scheduler.run_for(20s);
    for (const SaturatingVolume& volume : volumes)
      EXPECT_LT(volume.total_latency / volume.completion_count / 1us, max_latency / 1us);
    process.crash();
    process.restart();
  }
}

TEST_F(FairShareTest, ProbesTogetherAtASlowBottleneck) {
  Bottleneck bottleneck{
      .service_time = 2ms, .request_bytes = 128 * kKiB, .max_volume_bytes = 4 * kMiB};
  std::deque<SaturatingVolume> volumes;
  for (int index = 0; index < 8; ++index) {
    volumes.emplace_back(process, bottleneck);
    scheduler.run_for(170ms);
  }
  scheduler.run_for(60s);
  for (const SaturatingVolume& volume : volumes)
    EXPECT_LT(volume.total_latency / volume.completion_count / 1ms, 100);
}

class DelayWindowTest : public FairShareTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(DelayWindowTest, SaturatingVolumesUseTheBottleneckWithAShortQueue) {
  const auto [latency_us, volume_count] = GetParam();
  Bottleneck bottleneck{.latency = latency_us * 1us};
  std::deque<SaturatingVolume> volumes;
  for (int index = 0; index < volume_count; ++index) {
    volumes.emplace_back(process, bottleneck);
    scheduler.run_for(330ms);
  }
  scheduler.run_for(8s);
  for (SaturatingVolume& volume : volumes) {
    volume.completion_count = 0;
    volume.total_latency = {};
  }
  scheduler.run_for(2s);
  constexpr int64_t kMaxCount = 2s / Bottleneck::kServiceTime;
  int64_t total_count = 0;
  for (const SaturatingVolume& volume : volumes) {
    total_count += volume.completion_count;
    EXPECT_GT(volume.completion_count, kMaxCount / volume_count / 2);
    EXPECT_LT(volume.total_latency / volume.completion_count / 1us, 2 * latency_us);
  }
  EXPECT_GT(total_count, kMaxCount * 9 / 10);
}

INSTANTIATE_TEST_SUITE_P(LatencyAndVolumeCount, DelayWindowTest,
                         testing::Combine(testing::Values(600, 3000), testing::Values(1, 3)));

}  // namespace
}  // namespace remora
