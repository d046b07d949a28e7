// Sets of cores, in the list format of cpuset(7).
#pragma once

#include <absl/status/statusor.h>
#include <sched.h>

#include <set>
#include <string>

namespace remora {

using CoreSet = std::set<int>;

// Parses a non-empty list such as "2-5,8".
absl::StatusOr<CoreSet> parse_cores(const std::string& text);
// Reads such a list from sysfs. Returns no cores after an error.
CoreSet read_core_file(const std::string& path);
std::string format_cores(const CoreSet& cores);
cpu_set_t make_affinity_mask(const CoreSet& cores);

}  // namespace remora
