#include <CLI/CLI.hpp>
#include <thread>

#include "simulation/cluster/exemptions.h"
#include "simulation/cluster/seed_runner.h"
#include "simulation/cluster/simulation.h"

namespace remora::sim {
namespace {

void print_counters(const Counters& counters) {
  for (const auto& [name, value] : counters) fmt::print("{:>14} {}\n", value, name);
}

int replay_seed(uint64_t seed, bool is_traced) {
  const SimulationResult result =
      run_simulation(seed, is_traced ? spdlog::level::trace : spdlog::level::off);
  print_counters(result.counters);
  fmt::print("seed {}, trace hash {:016x}: {}\n", seed, result.trace_hash,
             result.violation.empty() ? "passed" : result.violation);
  return result.violation.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_range(const RunnerOptions& options) {
  const RunSummary summary = run_seeds(options);
  print_counters(summary.counters);
  const auto excesses = list_exceeded_ceilings(summary.counters, summary.seed_count);
  for (const std::string& excess : excesses) fmt::print("{}\n", excess);
  fmt::print("{} seeds from {}, {} failed\n", summary.seed_count, options.first_seed,
             summary.failure_count);
  return summary.failure_count == 0 && excesses.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace remora::sim

int main(int argc, char** argv) {
  CLI::App app("Runs remora clusters in a deterministic simulation with faults.", "remora-sim");
  app.option_defaults()->always_capture_default();
  remora::sim::RunnerOptions options{.job_count = std::thread::hardware_concurrency()};
  uint64_t seed = 0;
  bool is_traced = false;
  app.add_option("--first-seed", options.first_seed, "First seed of the range");
  app.add_option("--seed-count", options.seed_count, "Number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  CLI::Option* seed_option = app.add_option("--seed", seed, "Run only this seed, in this process");
  app.add_flag("--trace", is_traced, "Print the daemons' logs, faults, commands and guest requests")
      ->needs(seed_option);
  CLI11_PARSE(app, argc, argv);
  return *seed_option ? remora::sim::replay_seed(seed, is_traced) : remora::sim::run_range(options);
}
