#include "simulation/cluster/simulation.h"

#include <gtest/gtest.h>

namespace remora::sim {
namespace {

constexpr uint64_t kSeedsPerTest = 50;

class SimulationTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(SimulationTest, KeepsEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(run_simulation(seed).violation, "") << "replay: remora-sim --trace --seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, SimulationTest,
                         ::testing::Range<uint64_t>(1, 4 * kSeedsPerTest, kSeedsPerTest));

TEST(DeterminismTest, SameSeedGivesSameTraceHash) {
  std::array<uint64_t, 20> hashes{};
  for (uint64_t seed = 0; seed < hashes.size(); ++seed) {
    hashes[seed] = run_simulation(seed).trace_hash;
  }
  // The reverse order changes the heap's layout and whatever earlier simulations left behind.
  for (uint64_t seed = hashes.size(); seed-- > 0;) {
    EXPECT_EQ(run_simulation(seed).trace_hash, hashes[seed]) << "seed=" << seed;
  }
  EXPECT_NE(hashes[0], hashes[1]);
}

}  // namespace
}  // namespace remora::sim
