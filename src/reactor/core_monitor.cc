#include "reactor/core_monitor.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <utility>

namespace remora {
namespace {

constexpr Duration kSampleDuration = 1ms;
constexpr Duration kTimeSlice = 100us;  // The kernel's minimum.

int64_t get_preemption_count() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

int count_runnable_threads() {
  std::ifstream file("/proc/loadavg");
  double load_average = 0;
  int thread_count = CPU_SETSIZE;
  file >> load_average >> load_average >> load_average >> thread_count;
  return thread_count;
}

// The kernel picks any core of the mask, so this pays off only if most of them are idle.
bool move_to_idle_core() {
  cpu_set_t allowed_cores;
  if (sched_getaffinity(0, sizeof allowed_cores, &allowed_cores) != 0 ||
      2 * count_runnable_threads() > CPU_COUNT(&allowed_cores)) {
    return false;
  }
  cpu_set_t other_cores = allowed_cores;
  CPU_CLR(sched_getcpu(), &other_cores);
  return sched_setaffinity(0, sizeof other_cores, &other_cores) == 0 &&
         sched_setaffinity(0, sizeof allowed_cores, &allowed_cores) == 0;
}

}  // namespace

Duration get_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void request_short_time_slice() {
  // struct sched_attr of sched_setattr(2), which glibc 2.36 does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = kTimeSlice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

bool CoreMonitor::ensure_unshared_core(Instant now) {
  if (sample_ && now - sample_->time < kSampleDuration) return true;
  const Sample current{now, get_processor_time(), get_preemption_count()};
  const std::optional<Sample> previous = std::exchange(sample_, current);
  if (!previous || current.preemption_count == previous->preemption_count ||
      4 * (current.processor_time - previous->processor_time) > 3 * (now - previous->time)) {
    return true;
  }
  discard_sample();
  return move_to_idle_core();
}

}  // namespace remora
