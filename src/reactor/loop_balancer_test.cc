#include "reactor/loop_balancer.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

using testing::ElementsAre;
using Samples = std::vector<LoopBalancer::LoopSample>;

// Returns the loop and the destination of each move in 10 s of constant loads.
std::vector<std::pair<size_t, size_t>> list_moves(const std::vector<double>& store_loads,
                                                  const std::vector<size_t>& thread_indexes,
                                                  const Samples& samples) {
  LoopBalancer balancer(thread_indexes);
  std::vector<std::pair<size_t, size_t>> moves;
  for (Duration time{}; time < 10s; time += LoopBalancer::kInterval) {
    std::vector<double> loads = store_loads;
    for (size_t index = 0; index < samples.size(); ++index)
      loads[balancer.get_thread_index(index)] += samples[index].load;
    for (const size_t index : balancer.plan_moves(loads, samples))
      moves.emplace_back(index, balancer.get_thread_index(index));
  }
  return moves;
}

TEST(LoopBalancerTest, SeparatesTwoBusyLoopsOnce) {
  EXPECT_THAT(list_moves({0.5, 0, 0}, {1, 1, 1}, {{0.05, 0}, {0.4, 0}, {0.3, 0}}),
              ElementsAre(std::pair(1, 2)));
}

TEST(LoopBalancerTest, KeepsALoopThatSaturatesAThreadAlone) {
  EXPECT_THAT(list_moves({0.5, 0, 0}, {1}, {{1.0, 0}}), ElementsAre());
}

TEST(LoopBalancerTest, MovesABusyLoopOffItsStoresThread) {
  EXPECT_THAT(list_moves({0.4, 0}, {0}, {{0.6, 0}}), ElementsAre(std::pair(0, 1)));
}

TEST(LoopBalancerTest, JoinsOnlyActiveLoopsThatFitToTheirStoresThread) {
  EXPECT_THAT(list_moves({0.1, 0}, {1, 1, 1, 1}, {{0, 0}, {0.2, 0}, {0.2, 0}, {0.05}}),
              ElementsAre(std::pair(1, 0)));
}

}  // namespace
}  // namespace remora
