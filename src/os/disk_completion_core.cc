#include "os/disk_completion_core.h"

#include <sched.h>

#include <algorithm>
#include <iterator>
#include <numeric>
#include <sstream>
#include <vector>

#include "os/files.h"

namespace remora {

std::optional<int> find_disk_completion_core(std::string_view softirq_table) {
  std::istringstream words{std::string(softirq_table)};
  for (std::string word; words >> word && word != "BLOCK:";) {
  }
  // The row has a column for each possible core, online or not.
  const std::vector<uint64_t> counts(std::istream_iterator<uint64_t>(words), {});
  const auto largest = std::ranges::max_element(counts);
  if (counts.empty() || 2 * *largest <= std::reduce(counts.begin(), counts.end())) {
    return std::nullopt;
  }
  return largest - counts.begin();
}

void avoid_disk_completion_core() {
  constexpr int kMinCoreCount = 7;
  const std::optional<int> core =
      find_disk_completion_core(read_file("/proc/softirqs").value_or(""));
  cpu_set_t cores;
  if (!core || sched_getaffinity(0, sizeof cores, &cores) != 0) return;
  CPU_CLR(*core, &cores);
  if (CPU_COUNT(&cores) >= kMinCoreCount) sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace remora
