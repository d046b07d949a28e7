#include "replication/member/copy_throttle.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <functional>
#include <random>

#include "base/types.h"
#include "simulation/io/process.h"

namespace remora {
namespace {

// In MiB/s. Without guests, copies pause for a hundredth of the time.
constexpr double kIdleRate = 990;

class CopyThrottleTest : public testing::Test {
 protected:
  void copy_continuously() {
    throttle.acquire(128 * kKiB, {copy_purpose}, [this] {
      copied_bytes += 128 * kKiB;
      copy_continuously();
    });
  }

  // Returns the MiB copied in one second. A guest's latency is `get_latency` of the copy rate in
  // MiB/s during the last 10 ms.
  double measure_rate(const std::function<Duration(double)>& get_latency = {}) {
    const uint64_t start_bytes = copied_bytes;
    for (int step = 0; step < 1000; ++step) {
      history.push_back(copied_bytes);
      const uint64_t recent_bytes = copied_bytes - history[history.size() - 10];
      if (get_latency && is_network_limiting) {
        controller.record_guest_append(process.get_time() - 100us);
        controller.record_guest_commit(process.get_time() -
                                       get_latency(100.0 * recent_bytes / kMiB));
      } else if (get_latency) {
        for (int index = 0; index < requests_per_step; ++index) {
          controller.record_guest_append(process.get_time() -
                                         get_latency(100.0 * recent_bytes / kMiB));
        }
      }
      scheduler.run_for(1ms);
    }
    return static_cast<double>(copied_bytes - start_bytes) / kMiB;
  }

  double measure_steady_rate(const std::function<Duration(double)>& get_latency) {
    measure_rate(get_latency);
    copy_continuously();
    for (int second = 0; second < 3; ++second) measure_rate(get_latency);
    return measure_rate(get_latency);
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  CopyRateController controller{process, {50 * kMiB, 1000 * kMiB}};
  CopyThrottle throttle{process, controller};
  proto::FillPurpose copy_purpose = proto::FILL_PURPOSE_LOCALITY;
  bool is_network_limiting = false;
  int requests_per_step = 1;
  uint64_t copied_bytes = 0;
  std::vector<uint64_t> history = std::vector<uint64_t>(10);
};

TEST_F(CopyThrottleTest, UsesTheMaximumRateWithoutGuests) {
  EXPECT_NEAR(measure_steady_rate({}), kIdleRate, 10);
}

TEST_F(CopyThrottleTest, YieldsToGuestsOnADeviceThatIsSlowerThanTheMinimumRate) {
  copy_purpose = proto::FILL_PURPOSE_OTHER;
  EXPECT_LT(measure_steady_rate([](double rate) { return rate > 20 ? 100ms : 1ms; }), 25);
}

TEST_F(CopyThrottleTest, RepairYieldsToGuestsOnADeviceThatIsSlowerThanTheMinimumRate) {
  copy_purpose = proto::FILL_PURPOSE_REPAIR;
  const double repair_rate =
      measure_steady_rate([](double rate) { return rate > 20 ? 100ms : 1ms; });
  EXPECT_LT(repair_rate, 25);
}

TEST_F(CopyThrottleTest, RepairKeepsAQuarterOfTheMinimumRateWhileItDelaysGuests) {
  copy_purpose = proto::FILL_PURPOSE_REPAIR;
  EXPECT_NEAR(measure_steady_rate([](double rate) { return rate > 0 ? 100ms : 40ms; }), 12.5, 0.3);
}

// Known issue P10: the device has 8 MiB/s to spare, and a repair takes 12.5.
TEST_F(CopyThrottleTest, RepairYieldsToGuestsBelowAQuarterOfTheMinimumRate) {
  copy_purpose = proto::FILL_PURPOSE_REPAIR;
  int delayed_count = 0;
  const auto get_latency = [&](double rate) -> Duration {
    delayed_count += rate > 8 ? 1 : 0;
    return rate > 8 ? 100ms : 1ms;
  };
  const double repair_rate = measure_steady_rate(get_latency);
  ASSERT_GT(delayed_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(repair_rate, 8) << "P10", "P10");
}

TEST_F(CopyThrottleTest, DeliversAnEighthOfTheMinimumRateDespiteLongPauses) {
  EXPECT_NEAR(measure_steady_rate([](double rate) { return rate > 0 ? 100ms : 40ms; }), 6.25, 0.3);
  EXPECT_EQ(throttle.get_bottleneck(), CopyRateController::Bottleneck::kDeviceLatency);
}

TEST_F(CopyThrottleTest, KeepsTheQueueOfAnIdleDeviceShort) {
  // The device completes 64 MiB/s, and the fills keep 256 slices requested.
  constexpr Duration kSliceTime = 2ms;
  Instant queue_end_time = process.get_time();
  std::function<void()> copy_slice = [&] {
    throttle.acquire(128 * kKiB, {proto::FILL_PURPOSE_LOCALITY}, [&] {
      queue_end_time = std::max(queue_end_time, process.get_time()) + kSliceTime;
      process.start_timer(queue_end_time, throttle.track_store_request(copy_slice));
    });
  };
  for (int index = 0; index < 256; ++index) copy_slice();
  scheduler.run_for(2s);
  const int64_t first_write_delay_ms = (queue_end_time - process.get_time()) / 1ms;
  EXPECT_LT(first_write_delay_ms, 25);
}

TEST_F(CopyThrottleTest, KeepsTheQueueOfASharedDeviceShort) {
  constexpr int kStoreCount = 8;
  constexpr Duration kSliceTime = 2ms;
  std::deque<CopyRateController> controllers;
  std::deque<CopyThrottle> throttles;
  Instant queue_end_time = process.get_time();
  std::function<void(int)> copy_slice = [&](int store) {
    throttles[store].acquire(128 * kKiB, {proto::FILL_PURPOSE_LOCALITY}, [&, store] {
      queue_end_time = std::max(queue_end_time, process.get_time()) + kSliceTime;
      process.start_timer(queue_end_time,
                          throttles[store].track_store_request([&, store] { copy_slice(store); }));
    });
  };
  for (int store = 0; store < kStoreCount; ++store) {
    throttles.emplace_back(process, controllers.emplace_back(controller));
    for (int index = 0; index < CopyThrottle::kMaxStoreRequestCount; ++index) copy_slice(store);
  }
  scheduler.run_for(2s);
  const int64_t queued_slice_count = (queue_end_time - process.get_time()) / kSliceTime;
  EXPECT_LE(queued_slice_count, kStoreCount);
}

TEST_F(CopyThrottleTest, ObeysALimitBelowTheMinimumRate) {
  controller.set_limit(20 * kMiB);
  EXPECT_NEAR(measure_steady_rate({}), 20, 1);
  EXPECT_EQ(throttle.get_bottleneck(), CopyRateController::Bottleneck::kLimit);
  controller.set_limit(std::nullopt);
  EXPECT_NEAR(measure_rate(), kIdleRate, 10);
  EXPECT_EQ(throttle.get_bottleneck(), CopyRateController::Bottleneck::kMaxRate);
}

TEST_F(CopyThrottleTest, ZeroLimitPausesAllButRepairs) {
  controller.set_limit(0);
  std::vector<proto::FillPurpose> started;
  for (const auto purpose : {proto::FILL_PURPOSE_LOCALITY, proto::FILL_PURPOSE_REPAIR}) {
    throttle.acquire(128 * kKiB, {purpose}, [&started, purpose] { started.push_back(purpose); });
  }
  scheduler.run_for(1s);
  EXPECT_THAT(started, testing::ElementsAre(proto::FILL_PURPOSE_REPAIR));
  controller.set_limit(std::nullopt);
  scheduler.run_for(1s);
  EXPECT_EQ(started.size(), 2);
}

TEST_F(CopyThrottleTest, ApproachesTheMaximumRateIfGuestsAreUnaffected) {
  EXPECT_GT(measure_steady_rate([](double) { return Duration(500us); }), 900);
}

TEST_F(CopyThrottleTest, ToleratesAnySlowdownWhileTheLatencyStaysLow) {
  EXPECT_NEAR(
      measure_steady_rate([](double rate) { return 100us + static_cast<int>(rate) * 400ns; }), 500,
      100);
}

TEST_F(CopyThrottleTest, StabilizesNearTheRateAtWhichGuestsSlowDown) {
  const double rate = measure_steady_rate([](double rate) { return rate > 300 ? 1ms : 500us; });
  EXPECT_THAT(rate, testing::AllOf(testing::Gt(200), testing::Lt(330)));
}

TEST_F(CopyThrottleTest, RepairToleratesMoreAndThenStabilizesToo) {
  copy_purpose = proto::FILL_PURPOSE_REPAIR;
  EXPECT_NEAR(measure_steady_rate([](double rate) { return 500us + static_cast<int>(rate) * 1us; }),
              450, 70);
}

TEST_F(CopyThrottleTest, StabilizesNearTheRateAtWhichOnlyTheTailSlowsDown) {
  requests_per_step = 20;
  int request_count = 0;
  const double rate = measure_steady_rate(
      [&](double rate) { return rate > 300 && ++request_count % 25 == 0 ? 1ms : 500us; });
  EXPECT_THAT(rate, testing::AllOf(testing::Gt(200), testing::Lt(330)));
}

TEST_F(CopyThrottleTest, NoisyTailThatIsUnaffectedAllowsAHighRate) {
  requests_per_step = 20;
  std::mt19937_64 random(1);
  std::lognormal_distribution<double> latency_us(5, 1.5);
  EXPECT_GT(measure_steady_rate(
                [&](double) { return Duration(std::llround(1000 * latency_us(random))); }),
            600);
}

TEST_F(CopyThrottleTest, SlowStoreBoundsItsQueueAndTheRateLimit) {
  std::deque<Callback<void()>> requests;
  for (int index = 0; index < 5000; ++index) {
    throttle.acquire(128 * kKiB, {},
                     [&] { requests.emplace_back(throttle.track_store_request([] {})); });
  }
  // The store completes 125 MiB/s.
  for (int step = 0; step < 3000; ++step) {
    controller.record_guest_append(process.get_time() - 500us);
    scheduler.run_for(1ms);
    ASSERT_LE(requests.size(), CopyThrottle::kMaxStoreRequestCount);
    if (requests.empty()) continue;
    requests.front()();
    requests.pop_front();
  }
  EXPECT_LT(throttle.get_waiter_count(), 2500);
  EXPECT_LT(controller.get_last_bytes_per_second(), 300 * kMiB);
  EXPECT_EQ(throttle.get_bottleneck(), CopyRateController::Bottleneck::kTransfer);
}

TEST_F(CopyThrottleTest, SlowsDownForCommitsWhileTheDeviceIsUnaffected) {
  is_network_limiting = true;
  const double rate = measure_steady_rate([](double rate) { return rate > 300 ? 1ms : 500us; });
  EXPECT_THAT(rate, testing::AllOf(testing::Gt(200), testing::Lt(330)));
}

TEST_F(CopyThrottleTest, KeepsTheMinimumRateAndRecoversWhenGuestsStop) {
  const double rate = measure_steady_rate([](double rate) { return rate > 1 ? 900us : 500us; });
  EXPECT_THAT(rate, testing::AllOf(testing::Gt(44), testing::Lt(60)));
  measure_rate();
  EXPECT_NEAR(measure_rate(), kIdleRate, 10);
}

// The pauses take a quarter of the time.
TEST_F(CopyThrottleTest, GuestsThatAreSlowWithoutCopiesDoNotLowerTheRate) {
  EXPECT_NEAR(measure_steady_rate([](double) { return Duration(40ms); }), 750, 10);
}

TEST_F(CopyThrottleTest, RecoversWhenGuestsSlowDownForAnotherCause) {
  measure_steady_rate([](double) { return Duration(500us); });
  const auto get_latency = [](double) { return Duration(5ms); };
  EXPECT_LT(measure_rate(get_latency), 100);
  measure_rate(get_latency);
  EXPECT_GT(measure_rate(get_latency), 900);
}

TEST_F(CopyThrottleTest, EarlierSlowPeriodDoesNotExcuseCopies) {
  for (int second = 0; second < 12; ++second) measure_rate([](double) { return Duration(5ms); });
  const double rate = measure_steady_rate([](double rate) { return rate > 300 ? 2ms : 500us; });
  EXPECT_THAT(rate, testing::AllOf(testing::Gt(200), testing::Lt(330)));
}

TEST_F(CopyThrottleTest, HigherPurposesGoFirst) {
  std::vector<int> order;
  for (const auto purpose :
       {proto::FILL_PURPOSE_OTHER, proto::FILL_PURPOSE_REPAIR, proto::FILL_PURPOSE_LOCALITY}) {
    throttle.acquire(kMiB, {purpose}, [&, purpose] { order.push_back(purpose); });
  }
  scheduler.run_for(1s);
  EXPECT_THAT(order, testing::ElementsAre(2, 1, 0));
}

TEST_F(CopyThrottleTest, ARepairSlowsOtherCopiesWithoutStoppingThem) {
  copy_continuously();
  int slice_count = 0;
  for (int index = 0; index < 100; ++index) throttle.acquire(kMiB, {}, [&] { ++slice_count; });
  scheduler.run_for(CopyThrottle::kMaxStarvation * 21 / 2);
  EXPECT_EQ(slice_count, 10);
}

TEST_F(CopyThrottleTest, StartedChunksGoFirst) {
  std::vector<int> order;
  throttle.acquire(kMiB, {}, [&] { order.push_back(1); });
  throttle.acquire(kMiB, {.is_chunk_started = true}, [&] { order.push_back(2); });
  scheduler.run_for(1s);
  EXPECT_THAT(order, testing::ElementsAre(2, 1));
}

TEST_F(CopyThrottleTest, StartedChunksDoNotStarveANewOne) {
  std::function<void()> continue_chunk = [&] {
    throttle.acquire(kMiB, {.is_chunk_started = true}, continue_chunk);
  };
  continue_chunk();
  bool has_started = false;
  throttle.acquire(kMiB, {}, [&] { has_started = true; });
  scheduler.run_for(CopyThrottle::kMaxOvertakenDuration + 100ms);
  EXPECT_TRUE(has_started);
}

TEST_F(CopyThrottleTest, CriticalRepairsPrecedeOthersAlsoDuringAPause) {
  controller.set_limit(0);
  std::vector<int> order;
  for (const int index : {1, 2}) {
    throttle.acquire(kMiB, {.purpose = proto::FILL_PURPOSE_REPAIR, .is_critical = index == 2},
                     [&, index] { order.push_back(index); });
  }
  scheduler.run_for(1s);
  EXPECT_THAT(order, testing::ElementsAre(2, 1));
}

TEST_F(CopyThrottleTest, StartsAPausedSliceOnceItsFillBecomesARepair) {
  controller.set_limit(0);
  std::array<bool, 2> has_started{};
  for (bool& flag : has_started) throttle.acquire(kKiB, {.fill = &flag}, [&flag] { flag = true; });
  scheduler.run_for(1s);
  throttle.change_purpose(&has_started[1], proto::FILL_PURPOSE_REPAIR, /*is_critical=*/false);
  scheduler.run_for(1s);
  EXPECT_THAT(has_started, testing::ElementsAre(false, true));
}

}  // namespace
}  // namespace remora
