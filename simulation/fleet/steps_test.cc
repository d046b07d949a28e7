#include "simulation/fleet/steps.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace remora::fleet {
namespace {

class FleetTest : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::err); }
  FleetTest() { run_step(run_start_step); }

  Report run_step(const Step& step) {
    const absl::StatusOr<Report> report = measure_step(testbed, step);
    EXPECT_EQ(report.status(), absl::OkStatus());
    return report.value_or(Report());
  }

  Testbed testbed{{.host_count = 20,
                   .domain_count = 5,
                   .volumes_per_host = 16,
                   .timer_scale = 100,
                   .failover_count = 2}};
};

TEST_F(FleetTest, PatchesEveryHostAcrossFailoversAndCopiesLessWithoutDrains) {
  const Report plan = run_step(std::bind_front(run_patch_step, false));
  const Report drain = run_step(std::bind_front(run_patch_step, true));
  for (const Report& report : {plan, drain}) {
    EXPECT_EQ(report.at("host_count"), 20);
    EXPECT_EQ(report.at("failover_count"), 2);
    EXPECT_GE(report.at("move_count"), 20 * 16);
    EXPECT_LE(report.at("peak_store_percent"), placement::kAdmissionPercent);
  }
  EXPECT_GT(plan.at("copied_tib"), 0);
  EXPECT_LT(plan.at("copied_tib"), drain.at("copied_tib").get<double>() / 10);
}

TEST(FleetDrainTest, SlowHostsDoNotHoldADrain) {
  spdlog::set_level(spdlog::level::err);
  Testbed testbed({.host_count = 21, .domain_count = 7, .slow_host_count = 2});
  ASSERT_TRUE(measure_step(testbed, run_start_step).ok());
  const Report report = measure_step(testbed, run_domain_drain_step).value();
  EXPECT_LT(report.at("hours"), 1.5 * report.at("bound_hours").get<double>());
}

TEST_F(FleetTest, RepairsEachLoss) {
  int previous_count = 0;
  for (const Loss loss : {Loss::kDevice, Loss::kHost, Loss::kDomain}) {
    const Report report = run_step(std::bind_front(run_loss_step, loss));
    const int degraded_count = report.at("degraded_volume_count");
    EXPECT_GT(degraded_count, std::exchange(previous_count, degraded_count));
    EXPECT_GE(report.at("copied_tib"), degraded_count * 50.0 / 1024);
  }
}

}  // namespace
}  // namespace remora::fleet
