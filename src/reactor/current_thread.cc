#include "reactor/current_thread.h"

#include <sched.h>
#include <sys/resource.h>

#include <ctime>

namespace remora {

ThreadUsage get_thread_usage() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec), usage.ru_nivcsw};
}

void leave_current_core() {
  cpu_set_t allowed_cores;
  if (sched_getaffinity(0, sizeof allowed_cores, &allowed_cores) != 0) return;
  cpu_set_t other_cores = allowed_cores;
  CPU_CLR(sched_getcpu(), &other_cores);
  if (sched_setaffinity(0, sizeof other_cores, &other_cores) != 0) return;
  sched_setaffinity(0, sizeof allowed_cores, &allowed_cores);
}

}  // namespace remora
