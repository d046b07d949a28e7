// Copies on hosts whose guests are slow and erratic without any copy, and on links with jitter.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/types.h"
#include "replication/member/copy_throttle.h"
#include "simulation/io/process.h"

namespace remora {
namespace {

using Bottleneck = CopyRateController::Bottleneck;

constexpr uint64_t kSliceBytes = 128 * kKiB;
constexpr int kSlicesInFlight = 32;

struct NoiseCase {
  const char* name;
  int store_count = 1;
  // Of one first-in, first-out resource that the stores' copies and the guests share.
  double capacity_mib_per_second = 285;
  double guest_requests_per_second = 0;
  double guest_utilization = 0;
  // What a guest's request and a slice's write take besides. The median of a log-normal time.
  double device_ms = 0;
  // Independent of the copies, like those of a hypervisor. Their durations are exponential.
  double stalls_per_second = 0;
  double stall_ms = 0;
  // The device's time triples in every other period of this duration, independent of the copies.
  Duration slow_period{};
  // Every round trip gradually takes up to this much longer, in bursts of about a second that cover
  // a third of the time, independent of the copies.
  double burst_delay_ms = 0;
  // The median of a log-normal addition to every round trip, which changes 25 times a second.
  double varying_delay_ms = 0;
  double round_trip_ms = 2.5;
  double jitter_ms = 0;  // Uniform, for each of a slice's packets, which arrive in order.
  bool has_guests_before_copies = true;

  double max_p99_ratio = 1.5;
  double min_copy_mib_per_second = 0;  // Of all stores.
};

struct Result {
  double p50_ms = 0;
  double p99_ms = 0;
  double copy_mib_per_second = 0;
};

class NoiseModel {
 public:
  NoiseModel(const NoiseCase& options, uint64_t seed) : options_(options), random_(seed) {
    for (int index = 0; index < options.store_count; ++index) stores_.emplace_back(process_);
    // The stalls and the guests' arrivals do not depend on the copies.
    repeat_randomly(options.stalls_per_second, [this] {
      const Duration stall = convert_ms(draw_exponential(options_.stall_ms));
      stall_end_time_ = std::max(stall_end_time_, process_.get_time() + stall);
    });
  }

  void start_bursts() {
    repeat_randomly(0.4, [this] {
      const Instant now = process_.get_time();
      if (now >= burst_end_time_) burst_start_time_ = now;
      burst_end_time_ = std::max(burst_end_time_, now + convert_ms(draw_exponential(1000)));
    });
  }

  void start_varying_delay() {
    repeat_randomly(25, [this] {
      varying_delay_ =
          convert_ms(options_.varying_delay_ms * std::lognormal_distribution(0.0, 0.9)(random_));
    });
  }

  void start_guests() {
    repeat_randomly(options_.guest_requests_per_second, [this] {
      const Duration device_time = draw_device_time(random_);
      const Instant end_time =
          enqueue_work(1e3 * options_.guest_utilization / options_.guest_requests_per_second) +
          device_time + convert_ms(options_.round_trip_ms) + get_added_delay();
      run_after_stalls(end_time, [this, device_time, start_time = process_.get_time()] {
        latencies_.push_back(process_.get_time() - start_time);
        for (Store& store : stores_) store.controller.record_guest_commit(start_time);
        stores_[latencies_.size() % stores_.size()].controller.record_guest_append(
            std::min(stall_end_time_ > start_time ? start_time : Instant::max(),
                     process_.get_time() - device_time));
      });
    });
  }

  void start_copies() {
    for (Store& store : stores_) {
      for (int index = 0; index < kSlicesInFlight; ++index) copy_continuously(store);
    }
  }

  Result measure(Duration duration) {
    latencies_.clear();
    copied_bytes_ = 0;
    scheduler_.run_for(duration);
    std::ranges::sort(latencies_);
    const auto get_percentile_ms = [&](size_t percent) {
      return latencies_.empty()
                 ? 0
                 : 1e3 * convert_to_seconds(latencies_[latencies_.size() * percent / 100]);
    };
    return {get_percentile_ms(50), get_percentile_ms(99),
            static_cast<double>(copied_bytes_) / kMiB / convert_to_seconds(duration)};
  }

  const CopyThrottle& get_throttle() const { return stores_.front().throttle; }

 private:
  struct Store {
    explicit Store(EventLoop& loop)
        : controller(loop, {64 * kMiB, 4 * kGiB}),
          throttle(loop, controller, CopyThrottle::Direction::kReceive, &congestion) {}

    CopyRateController controller;
    CongestionController congestion{controller};
    CopyThrottle throttle;
    Instant last_request_arrival_time;
    Instant last_slice_arrival_time;
  };

  static Duration convert_ms(double time_ms) { return Duration(std::llround(time_ms * 1e6)); }
  double draw_exponential(double mean) { return std::exponential_distribution(1 / mean)(random_); }

  Duration draw_device_time(std::mt19937_64& random) {
    const bool is_slow = options_.slow_period != 0s &&
                         process_.get_time().time_since_epoch() / options_.slow_period % 2 == 1;
    return convert_ms(options_.device_ms * (is_slow ? 3 : 1) *
                      std::lognormal_distribution(0.0, 0.5)(random));
  }

  Duration get_added_delay() {
    const Instant now = process_.get_time();
    return varying_delay_ + (now < burst_end_time_ ? std::min(now - burst_start_time_,
                                                              convert_ms(options_.burst_delay_ms))
                                                   : Duration::zero());
  }

  Duration draw_one_way_time(int packet_count) {
    double jitter_ms = 0;
    for (int packet = 0; packet < packet_count; ++packet) {
      jitter_ms = std::max(jitter_ms,
                           std::uniform_real_distribution(0.0, options_.jitter_ms)(copy_random_));
    }
    return convert_ms((options_.round_trip_ms + jitter_ms) / 2);
  }

  // Returns the completion time.
  Instant enqueue_work(double service_ms) {
    queue_end_time_ =
        std::max({queue_end_time_, stall_end_time_, process_.get_time()}) + convert_ms(service_ms);
    return queue_end_time_;
  }

  void run_after_stalls(Instant time, const std::function<void()>& callback) {
    process_.start_timer(time, [=, this] {
      process_.get_time() < stall_end_time_ ? run_after_stalls(stall_end_time_, callback)
                                            : callback();
    });
  }

  void repeat_randomly(double events_per_second, const std::function<void()>& handle_event) {
    if (events_per_second == 0) return;
    const Duration delay = convert_ms(draw_exponential(1e3 / events_per_second));
    process_.start_timer(process_.get_time() + delay, [=, this] {
      handle_event();
      repeat_randomly(events_per_second, handle_event);
    });
  }

  void copy_continuously(Store& store) {
    store.throttle.acquire(kSliceBytes, {proto::FILL_PURPOSE_LOCALITY}, [&] {
      const Instant now = process_.get_time();
      const Instant send_time =
          enqueue_work(1e3 * kSliceBytes / (options_.capacity_mib_per_second * kMiB));
      store.last_request_arrival_time = std::max(
          store.last_request_arrival_time, send_time + draw_one_way_time(1) + get_added_delay());
      store.last_slice_arrival_time = std::max(
          store.last_slice_arrival_time, store.last_request_arrival_time + draw_one_way_time(3));
      run_after_stalls(store.last_slice_arrival_time, [&, now] {
        store.throttle.record_slice("host0", {now, 0s, kSliceBytes});
        copied_bytes_ += kSliceBytes;
        run_after_stalls(
            process_.get_time() + draw_device_time(copy_random_),
            [done = std::make_shared<Callback<void()>>(store.throttle.track_store_request(
                 [&] { copy_continuously(store); }))] { (*done)(); });
      });
    });
  }

  const NoiseCase options_;
  sim::Scheduler scheduler_{1};
  sim::Process process_{scheduler_, "host"};
  std::mt19937_64 random_;
  std::mt19937_64 copy_random_{random_()};
  std::deque<Store> stores_;
  Instant queue_end_time_;
  Instant stall_end_time_;
  Duration varying_delay_{};
  Instant burst_start_time_;
  Instant burst_end_time_;
  std::vector<Duration> latencies_;
  uint64_t copied_bytes_ = 0;
};

Result measure_case(const NoiseCase& options, uint64_t seed, bool has_copies) {
  NoiseModel model(options, seed);
  if (options.burst_delay_ms != 0) model.start_bursts();
  if (options.varying_delay_ms != 0) model.start_varying_delay();
  if (options.has_guests_before_copies) model.start_guests();
  model.measure(10s);
  if (has_copies) model.start_copies();
  model.measure(1s);
  if (!options.has_guests_before_copies) model.start_guests();
  model.measure(1s);
  return model.measure(30s);
}

class CopyNoiseTest : public testing::TestWithParam<NoiseCase> {};

TEST_P(CopyNoiseTest, CopiesUseSpareCapacityAndBoundTheP99) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const Result control = measure_case(GetParam(), seed, /*has_copies=*/false);
    const Result result = measure_case(GetParam(), seed, /*has_copies=*/true);
    fmt::print("seed={} p50_ms={:.1f},{:.1f} p99_ms={:.1f},{:.1f} copy_mib_per_second={:.0f}\n",
               seed, control.p50_ms, result.p50_ms, control.p99_ms, result.p99_ms,
               result.copy_mib_per_second);
    EXPECT_LE(result.p99_ms, GetParam().max_p99_ratio * control.p99_ms);
    EXPECT_GE(result.copy_mib_per_second, GetParam().min_copy_mib_per_second);
  }
}

// The guests leave 160 MiB/s.
constexpr NoiseCase kNoisyHost{.name = "NoisyHost",
                               .guest_requests_per_second = 1000,
                               .guest_utilization = 0.44,
                               .device_ms = 5,
                               .stalls_per_second = 10,
                               .stall_ms = 10,
                               .jitter_ms = 2,
                               .min_copy_mib_per_second = 60};

NoiseCase vary_noisy_host(const char* name, const std::function<void(NoiseCase&)>& change) {
  NoiseCase options = kNoisyHost;
  options.name = name;
  change(options);
  return options;
}

INSTANTIATE_TEST_SUITE_P(
    Hosts, CopyNoiseTest,
    testing::Values(
        kNoisyHost,
        vary_noisy_host("VaryingDelay",
                        [](NoiseCase& options) {
                          options.varying_delay_ms = 3;
                          options.burst_delay_ms = 20;
                          options.stalls_per_second = 0;
                          options.device_ms = 0.3;
                          options.guest_utilization = 0.05;
                          options.min_copy_mib_per_second = 100;
                        }),
        vary_noisy_host("RareLongStalls",
                        [](NoiseCase& options) {
                          options.stalls_per_second = 1;
                          options.stall_ms = 50;
                        }),
        vary_noisy_host("SlowPeriods", [](NoiseCase& options) { options.slow_period = 3700ms; }),
        vary_noisy_host("DelayBursts",
                        [](NoiseCase& options) {
                          options.burst_delay_ms = 60;
                          options.stalls_per_second = 2;
                        }),
        vary_noisy_host("DelayBurstsWithoutGuests",
                        [](NoiseCase& options) {
                          options.burst_delay_ms = 60;
                          options.stalls_per_second = 2;
                          options.guest_requests_per_second = 0;
                          options.min_copy_mib_per_second = 140;
                        }),
        vary_noisy_host("DelayBurstsWithLightGuests",
                        [](NoiseCase& options) {
                          options.burst_delay_ms = 60;
                          options.stalls_per_second = 2;
                          options.guest_requests_per_second = 150;
                          options.guest_utilization = 0.05;
                          options.min_copy_mib_per_second = 80;
                        }),
        vary_noisy_host("SlowGuests", [](NoiseCase& options) { options.device_ms = 30; }),
        vary_noisy_host("LightGuests",
                        [](NoiseCase& options) {
                          options.guest_requests_per_second = 100;
                          options.guest_utilization = 0.05;
                        }),
        vary_noisy_host("ManyStores", [](NoiseCase& options) { options.store_count = 6; }),
        vary_noisy_host("GuestsArriveDuringCopies",
                        [](NoiseCase& options) { options.has_guests_before_copies = false; }),
        vary_noisy_host("NearlySaturated",
                        [](NoiseCase& options) {
                          options.guest_utilization = 0.75;
                          options.min_copy_mib_per_second = 7.9;
                        }),
        vary_noisy_host("GuestsSaturateALinkThatCopiesHadFilled",
                        [](NoiseCase& options) {
                          options.store_count = 4;
                          options.guest_utilization = 0.75;
                          options.stalls_per_second = 0;
                          options.has_guests_before_copies = false;
                          options.max_p99_ratio =
                              2;  // The guaranteed rates take half of what is left.
                          options.min_copy_mib_per_second = 31;
                        }),
        vary_noisy_host("NoGuests",
                        [](NoiseCase& options) {
                          options.guest_requests_per_second = 0;
                          options.min_copy_mib_per_second = 140;
                        })),
    [](const auto& info) { return info.param.name; });

TEST(CopyJitterTest, JitterOnAnIdleLinkIsNoCongestion) {
  const auto measure_rate = [](double round_trip_ms, double jitter_ms, uint64_t seed) {
    NoiseModel model({.name = "", .round_trip_ms = round_trip_ms, .jitter_ms = jitter_ms}, seed);
    model.start_copies();
    return model.measure(5s).copy_mib_per_second;
  };
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const double jitter_ms = seed;
    const double rate = measure_rate(3, jitter_ms, seed);
    const double control_rate = measure_rate(3 + jitter_ms / 2, 0, seed);
    fmt::print("jitter_ms={} rate={:.0f} control_rate={:.0f}\n", jitter_ms, rate, control_rate);
    EXPECT_GT(rate, 0.8 * control_rate);
  }
}

TEST(CopyJitterTest, ReportsAQueueInTheNetworkAndItsRate) {
  NoiseModel model({.name = ""}, 1);
  model.start_copies();
  const double rate = model.measure(3200ms).copy_mib_per_second;
  EXPECT_EQ(model.get_throttle().get_bottleneck(), Bottleneck::kNetworkDelay);
  EXPECT_NEAR(model.get_throttle().get_permitted_bytes_per_second() / kMiB, rate, rate / 4);
}

}  // namespace
}  // namespace remora
