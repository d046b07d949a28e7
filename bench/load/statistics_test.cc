#include "bench/load/statistics.h"

#include <gtest/gtest.h>

#include "base/types.h"

namespace remora::bench {
namespace {

using std::chrono::microseconds;
using std::chrono::nanoseconds;

void add_writes(Statistics& statistics, int count, microseconds latency) {
  for (int index = 0; index < count; ++index) {
    statistics.writes.latency.record(latency);
    statistics.writes.total_bytes += kBlockBytes;
  }
}

TEST(HistogramTest, RoundsUpByLessThanOnePercentAtEveryMagnitude) {
  for (int64_t value = 0; value < int64_t{1} << 41; value += (value / 7) + 1) {
    Histogram histogram;
    histogram.record(nanoseconds(value));
    histogram.record(std::chrono::hours(100));
    ASSERT_GE(histogram.get_percentile(50).count(), value);
    ASSERT_LE(histogram.get_percentile(50).count(), value + (value / 100));
    ASSERT_EQ(histogram.get_percentile(100), std::chrono::hours(100));
  }
}

TEST(HistogramTest, UsesTheNearestRank) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile(99), nanoseconds(0));
  for (int value = 1; value <= 200; ++value) histogram.record(nanoseconds(value));
  EXPECT_EQ(histogram.get_percentile(50), nanoseconds(100));
  EXPECT_EQ(histogram.get_percentile(99), nanoseconds(198));
  EXPECT_EQ(histogram.get_percentile(99.9), nanoseconds(200));
}

TEST(PhaseStatisticsTest, ReportsASlowSecondThatTheOverallPercentileHides) {
  PhaseStatistics phase;
  for (int second = 0; second < 10; ++second) {
    Statistics interval;
    add_writes(interval, 974, microseconds(100));
    add_writes(interval, 50, microseconds(second == 4 ? 5000 : 100));
    phase.add_interval(interval, Seconds(1));
  }
  const Json writes = phase.summarize().at("write");
  EXPECT_NEAR(writes.at("p99_us"), 100, 1);
  EXPECT_EQ(writes.at("worst_second_p99_us"), 5000);
  EXPECT_EQ(writes.at("per_second"), 1024);
  EXPECT_EQ(writes.at("mib_per_second"), 4);
}

TEST(PhaseStatisticsTest, MergesAShortFinalIntervalIntoThePreviousSecond) {
  for (const auto& [slow_count, expected_p99_us] : {std::pair(1, 100), std::pair(100, 5000)}) {
    Statistics second;
    add_writes(second, 1000, microseconds(100));
    Statistics remainder;
    add_writes(remainder, slow_count, microseconds(5000));
    PhaseStatistics phase;
    phase.add_interval(second, Seconds(1));
    phase.add_interval(remainder, Seconds(0.01));
    EXPECT_NEAR(phase.summarize().at("write").at("worst_second_p99_us"), expected_p99_us, 1);
  }
}

}  // namespace
}  // namespace remora::bench
