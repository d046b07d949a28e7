// Runs a whole cluster from one seed. docs/testing.md describes the faults and the checks.
#pragma once

#include <string>

#include "sim/checkers/environment.h"

namespace remora::sim {

struct SimulationResult {
  std::string violation;  // Empty if every check held.
  uint64_t trace_hash = 0;
  Counters counters;
};

// Replaces spdlog's default logger for the duration of the call. Messages at `log_level` and above
// go to stdout with the simulated time and the process. The level does not affect the result.
SimulationResult run_simulation(uint64_t seed,
                                spdlog::level::level_enum log_level = spdlog::level::off);

}  // namespace remora::sim
