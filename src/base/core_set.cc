#include "base/core_set.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <vector>

namespace remora {

absl::StatusOr<CoreSet> parse_cores(const std::string& text) {
  CoreSet cores;
  for (const auto range : absl::StrSplit(text, ',')) {
    const std::vector<std::string> bounds = absl::StrSplit(range, '-');
    int first_core = 0;
    int last_core = 0;
    if (bounds.size() > 2 || !absl::SimpleAtoi(bounds.front(), &first_core) ||
        !absl::SimpleAtoi(bounds.back(), &last_core) || first_core > last_core ||
        last_core >= CPU_SETSIZE) {
      return absl::InvalidArgumentError(
          fmt::format("expected a list of cores from 0 to {}, such as 2-5,8, found '{}'",
                      CPU_SETSIZE - 1, text));
    }
    for (int core = first_core; core <= last_core; ++core) {
      if (!cores.insert(core).second)
        return absl::InvalidArgumentError(fmt::format("core {} is listed twice", core));
    }
  }
  return cores;
}

CoreSet read_core_file(const std::string& path) {
  std::string text;
  std::ifstream(path) >> text;
  return parse_cores(text).value_or(CoreSet());
}

std::string format_cores(const CoreSet& cores) {
  std::string text;
  for (const int core : cores) {
    if (!cores.contains(core - 1)) {
      text += fmt::format("{}{}", text.empty() ? "" : ",", core);
    } else if (!cores.contains(core + 1)) {
      text += fmt::format("-{}", core);
    }
  }
  return text;
}

cpu_set_t make_affinity_mask(const CoreSet& cores) {
  cpu_set_t mask{};
  for (const int core : cores) CPU_SET(core, &mask);
  return mask;
}

}  // namespace remora
