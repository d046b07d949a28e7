// Renders the JSON report of docs/remora-bench.md for people.
#pragma once

#include <string>

#include "bench/load/json.h"

namespace remora::bench {

// The group of the guest that a scenario is about.
inline constexpr const char* kDatabaseGroup = "database";

// One line for an entry of the timeline.
std::string format_progress(const Json& entry);

// The latency table, the scenario's result and the outcome of the checks.
std::string format_report(const Json& report);

}  // namespace remora::bench
