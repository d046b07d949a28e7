#include "replication/protocol/latency_meter.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(LatencyMeterTest, MeanCoversTwoWindowsAndTheTotalCoversAll) {
  LatencyMeter meter;
  const auto record_request = [&](Duration time, Duration latency) {
    meter.record_request(Instant(time - latency), Instant(time));
  };
  EXPECT_FALSE(meter.make_summary(Instant(100s)).has_recent_mean_ns());
  record_request(101s, 100ns);
  record_request(106s, 300ns);
  EXPECT_EQ(meter.make_summary(Instant(109s)).recent_mean_ns(), 200);
  EXPECT_EQ(meter.make_summary(Instant(110s)).recent_mean_ns(), 300);
  EXPECT_FALSE(meter.make_summary(Instant(115s)).has_recent_mean_ns());

  record_request(200s, 50ns);
  const proto::LatencySummary summary = meter.make_summary(Instant(200s));
  EXPECT_EQ(summary.recent_mean_ns(), 50);
  EXPECT_EQ(summary.count(), 3);
  EXPECT_EQ(summary.sum_ns(), 450);
}

}  // namespace
}  // namespace remora
