#pragma once

#include <cstdint>

#include "simulation/checkers/environment.h"

namespace remora::sim {

struct RunnerOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  unsigned job_count = 1;
  uint64_t max_failure_count = 10;  // No further seed starts after this many failures.
};

struct RunSummary {
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  Counters counters;
};

// Runs the seeds in `job_count` child processes, so that a failed check or a crash costs only its
// own seed. Prints each failure with its replay command.
RunSummary run_seeds(const RunnerOptions& options);

}  // namespace remora::sim
