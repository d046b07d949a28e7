#include "placement/planning/copy_budget.h"

#include <gtest/gtest.h>

namespace remora::placement {
namespace {

TEST(CopyBudgetTest, SetsNoStoreLimitByDefault) {
  EXPECT_EQ(divide_copy_limits({}, {10, 2, 4, 1}).ByteSizeLong(), 0);
}

TEST(CopyBudgetTest, DividesRatesAmongReceivers) {
  struct Case {
    bool is_paused;
    uint64_t host_rate, domain_rate;
    ReceiverCounts counts;
    uint64_t expected_receiving_rate, expected_idle_rate;
  };
  for (const Case& test : {Case{false, 800, 0, {10, 2, 4, 2}, 400, 200},
                           {false, 0, 4000, {10, 2, 4, 1}, 2000, 100},
                           {false, 800, 4000, {10, 2, 4, 1}, 800, 100},
                           {false, 800, 4000, {10, 10, 4, 2}, 200, 100},
                           {false, 0, 4000, {10, 0, 4, 0}, 100, 100},
                           {false, 0, 4, {10, 10, 4, 4}, 1, 1},
                           {true, 800, 4000, {10, 2, 4, 1}, 0, 0}}) {
    proto::CopyLimits limits;
    limits.set_is_paused(test.is_paused);
    limits.set_host_bytes_per_second(test.host_rate);
    limits.set_domain_bytes_per_second(test.domain_rate);
    const proto::StoreCopyLimits result = divide_copy_limits(limits, test.counts);
    ASSERT_TRUE(result.has_receiving_bytes_per_second() && result.has_idle_bytes_per_second());
    EXPECT_EQ(result.receiving_bytes_per_second(), test.expected_receiving_rate);
    EXPECT_EQ(result.idle_bytes_per_second(), test.expected_idle_rate);
  }
}

}  // namespace
}  // namespace remora::placement
