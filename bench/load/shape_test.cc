#include "bench/load/shape.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace remora::bench {
namespace {

TEST(ShapeTest, HostAndBusyHaveTheSameVolumesAndNeighbourLoad) {
  const auto host = plan_source_instances(get_named_shapes().at("host"));
  const auto busy = plan_source_instances(get_named_shapes().at("busy"));
  ASSERT_EQ(host.size(), 48);
  EXPECT_EQ(host.front().size_bytes, 500 * kGiB);
  EXPECT_EQ(host.back().size_bytes, 50 * kGiB);
  EXPECT_TRUE(
      std::ranges::equal(host, busy, {}, &InstancePlan::size_bytes, &InstancePlan::size_bytes));
  for (const auto& [plans, database_count] : {std::pair(host, 1), std::pair(busy, 4)}) {
    double rate = 0;
    for (const InstancePlan& plan : plans) {
      EXPECT_TRUE(plan.workload.covers_all_chunks);
      rate += plan.workload.get_total_rate();
    }
    EXPECT_NEAR(rate, 7'000 + (25'000 * database_count), 1);
  }
}

}  // namespace
}  // namespace remora::bench
