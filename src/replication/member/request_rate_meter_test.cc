#include "replication/member/request_rate_meter.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(RequestRateMeterTest, ReportsTheLastCompleteWindow) {
  constexpr Duration kWindow = RequestRateMeter::kWindowDuration;
  RequestRateMeter meter;
  for (Duration time = kWindow; time < 2 * kWindow; time += 10ms) {
    meter.record_request(1, Instant(time));
    meter.record_request(4 * RequestRateMeter::kBlocksPerRequest, Instant(time));
  }
  EXPECT_EQ(meter.get_requests_per_second(Instant(2 * kWindow - 1ms)), 0);
  EXPECT_EQ(meter.get_requests_per_second(Instant(2 * kWindow)), 500);
  meter.record_request(1, Instant(2 * kWindow));
  EXPECT_EQ(meter.get_requests_per_second(Instant(3 * kWindow - 1ms)), 500);
  EXPECT_EQ(meter.get_requests_per_second(Instant(3 * kWindow)), 0);
}

}  // namespace
}  // namespace remora
