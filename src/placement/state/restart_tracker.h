#pragma once

#include <map>
#include <string>

#include "io/event_loop.h"

namespace remora::placement {

// Detects that many hosts restart together, as after a power cut. They then need seconds to open
// their stores and to connect to each other, which is no reason to add or replace members.
// Performs no I/O.
class RestartTracker {
 public:
  static constexpr size_t kMinHostCount = 16;
  static constexpr Duration kGracePeriod = 60s;

  void record_restart(const std::string& host, Instant now, Duration uptime = {}) {
    if (uptime >= kGracePeriod) return;
    std::erase_if(restarts_, [now](const auto& entry) { return entry.second.deadline <= now; });
    // A host that keeps restarting does not extend its period.
    restarts_.try_emplace(host, Restart{.deadline = now - uptime + kGracePeriod});
    if (restarts_.size() < kMinHostCount) return;
    for (auto& [name, restart] : restarts_) restart.is_mass_restart = true;
  }

  bool is_in_grace_period(const std::string& host, Instant now) const {
    const auto found = restarts_.find(host);
    return found != restarts_.end() && found->second.is_mass_restart &&
           now < found->second.deadline;
  }

 private:
  struct Restart {
    Instant deadline;
    bool is_mass_restart = false;
  };

  std::map<std::string, Restart> restarts_;
};

}  // namespace remora::placement
