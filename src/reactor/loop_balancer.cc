#include "reactor/loop_balancer.h"

#include <algorithm>

namespace remora {
namespace {

// A loop leaves a thread above the first load, and joins its peer's only below the second.
constexpr double kMaxThreadLoad = 0.7;
constexpr double kMaxJoinedLoad = 0.4;
// By which a move must lower the higher load of its two threads.
constexpr double kMinLoadReduction = 0.15;
// An idle loop stays, so that volumes which become busy together do so on different threads.
constexpr double kMinJoiningLoad = 0.01;
constexpr int kJoinIntervalCount = 1s / LoopBalancer::kInterval;

}  // namespace

LoopBalancer::LoopBalancer(std::span<const size_t> thread_indexes) {
  for (const size_t index : thread_indexes) loops_.push_back({index});
}

std::vector<size_t> LoopBalancer::plan_moves(std::vector<double> thread_loads,
                                             std::span<const LoopSample> samples) {
  std::vector<size_t> moved_indexes;
  const auto move_loop = [&](size_t index, size_t destination) {
    thread_loads[std::exchange(loops_[index].thread_index, destination)] -= samples[index].load;
    thread_loads[destination] += samples[index].load;
    loops_[index].joinable_interval_count = 0;
    moved_indexes.push_back(index);
  };
  for (size_t source = 0; source < thread_loads.size(); ++source) {
    if (thread_loads[source] <= kMaxThreadLoad) continue;
    const size_t destination = std::ranges::min_element(thread_loads) - thread_loads.begin();
    std::optional<size_t> best_index;
    double best_reduction = kMinLoadReduction;
    for (size_t index = 0; index < loops_.size(); ++index) {
      const double load = samples[index].load;
      const double reduction =
          std::min(load, thread_loads[source] - thread_loads[destination] - load);
      if (loops_[index].thread_index != source || reduction <= best_reduction) continue;
      best_index = index;
      best_reduction = reduction;
    }
    if (best_index) move_loop(*best_index, destination);
  }
  for (size_t index = 0; index < loops_.size(); ++index) {
    Loop& loop = loops_[index];
    loop.mean_load += (samples[index].load - loop.mean_load) / kJoinIntervalCount;
    const size_t peer_index = samples[index].peer_thread_index.value_or(loop.thread_index);
    const bool is_joinable = peer_index != loop.thread_index && loop.mean_load >= kMinJoiningLoad &&
                             thread_loads[peer_index] + samples[index].load <= kMaxJoinedLoad;
    loop.joinable_interval_count = is_joinable ? loop.joinable_interval_count + 1 : 0;
    if (loop.joinable_interval_count == kJoinIntervalCount) move_loop(index, peer_index);
  }
  return moved_indexes;
}

}  // namespace remora
