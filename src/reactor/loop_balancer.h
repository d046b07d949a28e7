#pragma once

#include <optional>
#include <span>
#include <vector>

#include "io/event_loop.h"

namespace remora {

// Decides on which thread each movable loop runs. A load is the fraction of the time that handlers
// take. Performs no I/O. See journal/movable-volumes.md.
class LoopBalancer {
 public:
  static constexpr Duration kInterval = 25ms;

  struct LoopSample {
    double load = 0;
    // The thread with which the loop exchanges messages. Joining it saves their wake-ups.
    std::optional<size_t> peer_thread_index{};
  };

  // `thread_indexes` has each loop's initial thread.
  explicit LoopBalancer(std::span<const size_t> thread_indexes);

  // Takes the loads of the last interval. Returns the indexes of the loops that must move.
  std::vector<size_t> plan_moves(std::vector<double> thread_loads,
                                 std::span<const LoopSample> samples);
  size_t get_thread_index(size_t loop_index) const { return loops_[loop_index].thread_index; }

 private:
  struct Loop {
    size_t thread_index = 0;
    double mean_load = 0;
    int joinable_interval_count = 0;  // Consecutive ones in which it fitted on its peer's thread.
  };

  std::vector<Loop> loops_;
};

}  // namespace remora
