#pragma once

#include <map>

#include "simulation/cluster/parameters.h"

namespace remora::sim {

// The pending actions that end the injected faults.
class FaultRecoveries {
 public:
  FaultRecoveries(Scheduler& scheduler, const Parameters& parameters)
      : scheduler_(scheduler), parameters_(parameters) {}

  // Runs `recover` within `max_fault_duration`, or in run_all_recoveries() if that is earlier.
  void schedule_recovery(Callback<void()> recover);
  // Includes the recoveries that these schedule.
  void run_all_recoveries();

 private:
  void run_recovery(uint64_t id);

  Scheduler& scheduler_;
  const Parameters& parameters_;
  std::map<uint64_t, Callback<void()>> recoveries_;
  uint64_t last_recovery_id_ = 0;
};

}  // namespace remora::sim
