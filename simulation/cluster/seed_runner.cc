#include "simulation/cluster/seed_runner.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "base/check.h"
#include "simulation/cluster/simulation.h"

namespace remora::sim {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 300;
constexpr size_t kMaxJobCount = 1024;
constexpr size_t kMaxCounterCount = 128;

// In memory that the children share with their parent.
struct SharedState {
  struct Counter {
    std::array<char, 64> name;
    uint64_t value;
  };
  struct Job {
    uint64_t current_seed;
    size_t counter_count;
    std::array<Counter, kMaxCounterCount> counters;
  };

  std::atomic<uint64_t> next_index;
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> failure_count;
  std::array<Job, kMaxJobCount> jobs;
};

void report_failure(SharedState& state, uint64_t seed, std::string_view cause) {
  ++state.failure_count;
  fmt::print("seed {} failed: {}\n  replay: remora-sim --seed {} --trace\n", seed, cause, seed);
  std::fflush(stdout);
}

void add_counters(SharedState::Job& job, const Counters& counters) {
  for (const auto& [name, value] : counters) {
    size_t index = 0;
    while (index < job.counter_count && job.counters[index].name.data() != name) ++index;
    SharedState::Counter& counter = job.counters.at(index);
    if (index == job.counter_count) {
      name.copy(counter.name.data(), counter.name.size() - 1);
      ++job.counter_count;
    }
    counter.value += value;
  }
}

pid_t start_job(const RunnerOptions& options, SharedState& state, SharedState::Job& job) {
  const pid_t pid = fork();
  REMORA_CHECK(pid >= 0);
  if (pid > 0) return pid;
  while (state.failure_count < options.max_failure_count) {
    const uint64_t index = state.next_index++;
    if (index >= options.seed_count) break;
    ++state.started_count;
    job.current_seed = options.first_seed + index;
    alarm(kSeedTimeoutSeconds);
    const SimulationResult result = run_simulation(job.current_seed);
    if (!result.violation.empty()) report_failure(state, job.current_seed, result.violation);
    add_counters(job, result.counters);
  }
  std::exit(EXIT_SUCCESS);
}

}  // namespace

RunSummary run_seeds(const RunnerOptions& options) {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  REMORA_CHECK(memory != MAP_FAILED);
  SharedState& state = *new (memory) SharedState{};
  const auto jobs = std::span(state.jobs).first(std::min<size_t>(options.job_count, kMaxJobCount));

  std::map<pid_t, SharedState::Job*> running_jobs;
  for (SharedState::Job& job : jobs) running_jobs[start_job(options, state, job)] = &job;
  while (!running_jobs.empty()) {
    int status = 0;
    SharedState::Job& job = *running_jobs.extract(wait(&status)).mapped();
    if (status == 0) continue;
    report_failure(state, job.current_seed,
                   WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                       : fmt::format("exit_status={}", WEXITSTATUS(status)));
    const bool has_more_seeds =
        state.next_index < options.seed_count && state.failure_count < options.max_failure_count;
    if (has_more_seeds) running_jobs[start_job(options, state, job)] = &job;
  }

  RunSummary summary{.seed_count = state.started_count, .failure_count = state.failure_count};
  for (const SharedState::Job& job : jobs) {
    for (const SharedState::Counter& counter : std::span(job.counters).first(job.counter_count)) {
      summary.counters[counter.name.data()] += counter.value;
    }
  }
  munmap(memory, sizeof(SharedState));
  return summary;
}

}  // namespace remora::sim
