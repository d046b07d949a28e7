#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/types.h"
#include "replication/member/copy_throttle.h"
#include "simulation/io/process.h"

namespace remora {
namespace {

// Stores without guests receive slices over one link of 3,000 MiB/s.
class CongestionControllerTest : public testing::Test {
 protected:
  static constexpr uint64_t kSliceBytes = 128 * kKiB;
  static constexpr Duration kSliceDuration = Duration(1s) * kSliceBytes / (3000 * kMiB);

  struct Receiver {
    explicit Receiver(EventLoop& loop)
        : controller(loop, {64 * kMiB, 4 * kGiB}),
          throttle(loop, controller, CopyThrottle::Direction::kReceive, &congestion) {}

    CopyRateController controller;
    CongestionController congestion{controller};
    CopyThrottle throttle;
  };

  void copy_continuously(Receiver& receiver) {
    receiver.throttle.acquire(kSliceBytes, {}, [&] {
      const Instant now = process.get_time();
      queue_end_time = std::max(queue_end_time, now) + kSliceDuration;
      delays.push_back(queue_end_time - now);
      process.start_timer(std::max(queue_end_time + round_trip, stall_end_time), [&, now] {
        receiver.throttle.record_slice("host0", {now, 0s, kSliceBytes});
        copy_continuously(receiver);
      });
    });
  }

  void start_receivers(int receiver_count, int slice_count = 32) {
    for (int index = 0; index < receiver_count; ++index) {
      Receiver& receiver = receivers.emplace_back(process);
      for (int slice = 0; slice < slice_count; ++slice) copy_continuously(receiver);
    }
    scheduler.run_for(5s);
    delays.clear();
  }

  double get_utilization(Duration duration) const {
    return convert_to_seconds(std::ssize(delays) * kSliceDuration) / convert_to_seconds(duration);
  }

  double get_p99_delay_ms() {
    std::ranges::sort(delays);
    return 1e3 * convert_to_seconds(delays.at(delays.size() * 99 / 100));
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  std::deque<Receiver> receivers;
  Duration round_trip = 200us;
  Instant queue_end_time;
  Instant stall_end_time;  // Of the receiving thread.
  std::vector<Duration> delays;
};

TEST_F(CongestionControllerTest, OneStoreFillsTheLinkWithAShortQueue) {
  start_receivers(1, 128);
  scheduler.run_for(2s);
  EXPECT_GT(get_utilization(2s), 0.89);
  EXPECT_LT(get_p99_delay_ms(), 2);
}

TEST_F(CongestionControllerTest, LongRoundTripIsNoCongestion) {
  round_trip = 3ms;
  start_receivers(1, 128);
  scheduler.run_for(2s);
  EXPECT_GT(get_utilization(2s), 0.89);
}

// Their minimum rates add up to 10 GiB/s.
TEST_F(CongestionControllerTest, StoresOfARackShareItsUplink) {
  start_receivers(160);
  scheduler.run_for(2s);
  EXPECT_GT(get_utilization(2s), 0.89);
  EXPECT_LT(get_p99_delay_ms(), 8);
}

TEST_F(CongestionControllerTest, StallsOfAThreadAreNoCongestion) {
  start_receivers(1);
  std::mt19937_64 random(1);
  for (int step = 0; step < 500; ++step) {
    if (random() % 4 == 0) stall_end_time = process.get_time() + 3ms;
    scheduler.run_for(4ms);
  }
  EXPECT_GT(get_utilization(2s), 0.7);
}

// Some thread waits for a core two thirds of the time, for 2 ms on average.
TEST_F(CongestionControllerTest, BusyCoresAreNoCongestion) {
  start_receivers(1, 128);
  std::mt19937_64 random(1);
  for (int step = 0; step < 40'000; ++step) {
    if (step == 20'000) delays.clear();
    if (random() % 20 == 0) {
      const Duration wait = 1us * std::lround(std::exponential_distribution(1 / 2000.0)(random));
      stall_end_time = std::max(stall_end_time, process.get_time() + wait);
    }
    scheduler.run_for(100us);
  }
  EXPECT_GT(get_utilization(2s), 0.5);
}

}  // namespace
}  // namespace remora
