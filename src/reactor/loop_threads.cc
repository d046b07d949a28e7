#include "reactor/loop_threads.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <mutex>
#include <optional>

#include "os/file_descriptor.h"

namespace remora {
namespace {

std::mutex thread_ids_mutex;
std::map<std::string, pid_t> thread_ids;

FileDescriptor open_statistics(pid_t thread_id) {
  return FileDescriptor(
      open(fmt::format("/proc/self/task/{}/schedstat", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
}

std::optional<LoopThreadUsage> read_usage(const FileDescriptor& file) {
  std::array<char, 64> text{};
  if (pread(file.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  char* end = nullptr;
  const Duration running_time(std::strtoll(text.data(), &end, 10));
  return LoopThreadUsage{running_time, Duration(std::strtoll(end, nullptr, 10))};
}

}  // namespace

void register_loop_thread(const std::string& name) {
  const std::scoped_lock lock(thread_ids_mutex);
  thread_ids[name] = gettid();
}

LoopThreadUsages read_loop_thread_usages() {
  const std::scoped_lock lock(thread_ids_mutex);
  LoopThreadUsages usages;
  for (const auto& [name, id] : thread_ids) {
    if (const auto usage = read_usage(open_statistics(id))) usages[name] = *usage;
  }
  return usages;
}

LoopThreadUsage read_own_usage() {
  thread_local FileDescriptor file = open_statistics(gettid());
  return read_usage(file).value_or(LoopThreadUsage());
}

}  // namespace remora
