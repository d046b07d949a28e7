#include "bench/rig/flash_model.h"

#include <gtest/gtest.h>

#include "base/types.h"

namespace remora::bench {
namespace {

using std::chrono::microseconds;

constexpr Clock::time_point kStartTime{std::chrono::seconds(1)};

double compute_mean_read_latency_us(uint64_t write_bytes_per_100_us) {
  constexpr int kReadCount = 10'000;
  FlashModel model;
  Seconds total_latency{};
  for (int index = 0; index < kReadCount; ++index) {
    const Clock::time_point now = kStartTime + microseconds(100 * index);
    model.schedule_write(now, write_bytes_per_100_us);
    total_latency += model.schedule_read(now, kBlockBytes) - now;
  }
  return total_latency / microseconds(kReadCount);
}

TEST(FlashModelTest, CompletesHalfAMillionReadsPerSecond) {
  FlashModel model;
  Clock::time_point end_time;
  for (int index = 0; index < 500'000; ++index) {
    end_time = model.schedule_read(kStartTime, kBlockBytes);
  }
  EXPECT_NEAR(Seconds(end_time - kStartTime).count(), 1, 0.001);
}

TEST(FlashModelTest, WritesThreeGibibytesPerSecond) {
  FlashModel model;
  Clock::time_point end_time;
  for (int index = 0; index < 3 * 1024; ++index) end_time = model.schedule_write(kStartTime, kMiB);
  EXPECT_NEAR(Seconds(end_time - kStartTime).count(), 1, 0.001);
}

TEST(FlashModelTest, ReadLatencyGrowsWithTheWriteRate) {
  EXPECT_NEAR(compute_mean_read_latency_us(0), 77, 0.1);
  EXPECT_NEAR(compute_mean_read_latency_us(32 * kKiB), 100, 10);
  EXPECT_NEAR(compute_mean_read_latency_us(300 * kKiB), 280, 30);
}

}  // namespace
}  // namespace remora::bench
