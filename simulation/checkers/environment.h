#pragma once

#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <string>

#include "simulation/io/key_value_service.h"
#include "simulation/io/scheduler.h"
#include "simulation/io/simulated_network.h"

namespace remora::sim {

// How often each fault, command and outcome occurred, by name.
using Counters = std::map<std::string, uint64_t>;
inline constexpr std::string_view kExemptionPrefix = "exemption: ";

// What every part of one simulation shares.
struct Environment {
  explicit Environment(uint64_t seed) : scheduler(seed) {}

  Random& get_random() { return scheduler.get_random(); }

  // Keeps the first violation, which ends the simulation.
  template <class... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!violation.empty()) return;
    violation = fmt::format(format, std::forward<Arguments>(arguments)...);
    spdlog::critical("violation: {}", violation);
  }

  // Counts once in a seed. cluster/exemptions.cc has the ceiling of each name.
  void record_exemption(std::string_view name) {
    counters[fmt::format("{}{}", kExemptionPrefix, name)] = 1;
  }

  Scheduler scheduler;
  NetworkFabric fabric{scheduler};
  KeyValueService etcd{scheduler};
  uint64_t last_tick = 0;               // A logical clock for the checkers.
  std::set<std::string> damaged_hosts;  // A fault has destroyed or rolled back one of their stores.
  std::string rolled_back_host;  // The one of those whose damage may go undetected, or empty.
  std::map<std::string, std::string> host_domains;
  Counters counters;
  std::string violation;
};

}  // namespace remora::sim
