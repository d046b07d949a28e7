// Copies beside open-loop guests on one first-in, first-out resource: a device or a link.
#include <gtest/gtest.h>

#include <random>

#include "base/types.h"
#include "replication/member/copy_throttle.h"
#include "simulation/io/process.h"

namespace remora {
namespace {

constexpr uint64_t kSliceBytes = 128 * kKiB;

struct QueueingCase {
  const char* name;
  double capacity_mib_per_second;
  double guest_requests_per_second;
  double guest_utilization;
  // Independent of the copies, like those of a busy core. Each stops the resource for 3 ms.
  double stalls_per_second;
  double max_p99_ratio;
  double min_copy_mib_per_second;
};

class CopyQueueingTest : public testing::TestWithParam<QueueingCase> {
 protected:
  static constexpr Duration kBaseLatency = 250us;

  static Duration convert_seconds(double seconds) { return Duration(std::llround(seconds * 1e9)); }

  // Returns the completion time.
  Instant enqueue_work(Duration service_time) {
    queue_end_time = std::max(queue_end_time, process.get_time()) + service_time;
    return queue_end_time + kBaseLatency;
  }

  void repeat_randomly(double events_per_second, const std::function<void()>& handle_event) {
    if (events_per_second == 0) return;
    const double delay_seconds = std::exponential_distribution(events_per_second)(random);
    process.start_timer(process.get_time() + convert_seconds(delay_seconds), [=, this] {
      handle_event();
      repeat_randomly(events_per_second, handle_event);
    });
  }

  void start_guest_request() {
    const Duration service_time =
        convert_seconds(GetParam().guest_utilization / GetParam().guest_requests_per_second);
    process.start_timer(enqueue_work(service_time), [this, start_time = process.get_time()] {
      latencies.push_back(process.get_time() - start_time);
      controller.record_guest_commit(start_time);
    });
  }

  void copy_continuously() {
    throttle.acquire(kSliceBytes, {proto::FILL_PURPOSE_LOCALITY}, [this] {
      copied_bytes += kSliceBytes;
      process.start_timer(
          enqueue_work(convert_seconds(kSliceBytes / (GetParam().capacity_mib_per_second * kMiB))),
          throttle.track_store_request([this] { copy_continuously(); }));
    });
  }

  double measure_p99_seconds(Duration duration) {
    latencies.clear();
    scheduler.run_for(duration);
    const auto p99 = latencies.begin() + (std::ssize(latencies) * 99 / 100);
    std::ranges::nth_element(latencies, p99);
    return convert_to_seconds(*p99);
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  CopyRateController controller{process, {64 * kMiB, 4 * kGiB}};
  CopyThrottle throttle{process, controller};
  std::mt19937_64 random{1};
  Instant queue_end_time;
  std::vector<Duration> latencies;
  uint64_t copied_bytes = 0;
};

TEST_P(CopyQueueingTest, CopiesUseSpareCapacityAndBoundTheP99) {
  repeat_randomly(GetParam().guest_requests_per_second, [this] { start_guest_request(); });
  repeat_randomly(GetParam().stalls_per_second, [this] { enqueue_work(3ms); });
  const double p99_before = measure_p99_seconds(20s);
  for (int index = 0; index < CopyThrottle::kMaxStoreRequestCount; ++index) copy_continuously();
  const double p99_ratio = measure_p99_seconds(20s) / p99_before;
  const double copy_mib_per_second = static_cast<double>(copied_bytes) / kMiB / 20;
  fmt::print("p99_before_ms={:.2f} p99_ratio={:.2f} copy_mib_per_second={:.0f}\n", p99_before * 1e3,
             p99_ratio, copy_mib_per_second);
  EXPECT_LE(p99_ratio, GetParam().max_p99_ratio);
  EXPECT_GE(copy_mib_per_second, GetParam().min_copy_mib_per_second);
}

INSTANTIATE_TEST_SUITE_P(
    Resources, CopyQueueingTest,
    testing::Values(QueueingCase{"FastAndAlmostIdle", 3000, 20'000, 0.05, 0, 1.3, 1500},
                    QueueingCase{"FastWithRareStalls", 3000, 20'000, 0.05, 2, 1.5, 1000},
                    QueueingCase{"FastWithFrequentStalls", 3000, 20'000, 0.05, 30, 1.5, 500},
                    QueueingCase{"FastAndLoaded", 3000, 20'000, 0.8, 0, 1.5, 100},
                    QueueingCase{"SlowAndLoaded", 200, 5000, 0.8, 0, 1.5, 7},
                    QueueingCase{"SlowAndHalfLoaded", 200, 5000, 0.5, 0, 1.6, 7},
                    QueueingCase{"LightGuest", 1000, 500, 0.01, 0, 1.5, 60}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace remora
