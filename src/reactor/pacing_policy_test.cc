#include "reactor/pacing_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace remora {
namespace {

class PacingPolicyTest : public testing::Test {
 protected:
  // Offers Poisson arrivals for a minute.
  double measure_paced_fraction(double unpaced_rate, double paced_rate) {
    constexpr int kStepCount = 60'000;
    int paced_count = 0;
    for (int step = 0; step < kStepCount; ++step) {
      const bool is_paced = policy_.should_pace(now_ += 1ms, request_count_);
      if (is_paced) ++paced_count;
      request_count_ +=
          std::poisson_distribution((is_paced ? paced_rate : unpaced_rate) / 1000)(random_);
    }
    return static_cast<double>(paced_count) / kStepCount;
  }

 private:
  PacingPolicy policy_;
  Instant now_{1h};
  uint64_t request_count_ = 0;
  std::mt19937 random_;
};

TEST_F(PacingPolicyTest, PacesOnlyModerateRates) {
  EXPECT_EQ(measure_paced_fraction(5'000, 5'000), 0);
  EXPECT_EQ(measure_paced_fraction(300'000, 300'000), 0);
  EXPECT_GT(measure_paced_fraction(20'000, 20'000), 0.95);
}

TEST_F(PacingPolicyTest, BacksOffWhilePacingLowersTheRate) {
  EXPECT_GT(measure_paced_fraction(20'000, 20'000), 0.95);
  EXPECT_LT(measure_paced_fraction(40'000, 30'000), 0.1);
  EXPECT_LT(measure_paced_fraction(40'000, 30'000), 0.005);
  EXPECT_GT(measure_paced_fraction(20'000, 20'000), 0.95);
}

}  // namespace
}  // namespace remora
