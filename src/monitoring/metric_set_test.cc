#include "monitoring/metric_set.h"

#include <gtest/gtest.h>

namespace remora::monitoring {
namespace {

TEST(MetricSetTest, LaterSampleOfASeriesReplacesTheEarlierOne) {
  MetricSet metrics;
  metrics.add_gauge("first", "", 1, {{"host", "host0"}});
  metrics.add_gauge("first", "", 2, {{"host", "host1"}});
  metrics.add_gauge("second", "", 3, {{"host", "host0"}});
  metrics.add_gauge("first", "", 4, {{"host", "host0"}});
  const auto& samples = metrics.get_families().at(0).metric;
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0].gauge.value, 4);
  EXPECT_EQ(samples[1].gauge.value, 2);
  EXPECT_EQ(metrics.get_families().at(1).metric.at(0).gauge.value, 3);
}

}  // namespace
}  // namespace remora::monitoring
