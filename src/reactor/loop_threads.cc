#include "reactor/loop_threads.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <mutex>

namespace remora {
namespace {

std::mutex thread_ids_mutex;
std::map<std::string, pid_t> thread_ids;

}  // namespace

void register_loop_thread(const std::string& name) {
  const std::scoped_lock lock(thread_ids_mutex);
  thread_ids[name] = gettid();
}

LoopThreadUsages read_loop_thread_usages() {
  const std::scoped_lock lock(thread_ids_mutex);
  LoopThreadUsages usages;
  for (const auto& [name, id] : thread_ids) {
    int64_t running_ns = 0;
    int64_t waiting_ns = 0;
    if (std::ifstream(fmt::format("/proc/self/task/{}/schedstat", id)) >> running_ns >> waiting_ns)
      usages[name] = {Duration(running_ns), Duration(waiting_ns)};
  }
  return usages;
}

}  // namespace remora
