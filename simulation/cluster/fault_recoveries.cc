#include "simulation/cluster/fault_recoveries.h"

namespace remora::sim {

void FaultRecoveries::schedule_recovery(Callback<void()> recover) {
  const uint64_t id = ++last_recovery_id_;
  recoveries_.emplace(id, std::move(recover));
  Random& random = scheduler_.get_random();
  const Duration max_duration = parameters_.max_fault_duration;
  const Duration duration = random.draw_boolean() ? random.draw_log_uniform(100us, max_duration)
                                                  : random.draw_duration(0s, max_duration);
  scheduler_.schedule(std::max(duration, parameters_.min_fault_duration),
                      [this, id] { run_recovery(id); });
}

void FaultRecoveries::run_all_recoveries() {
  while (!recoveries_.empty()) run_recovery(recoveries_.begin()->first);
}

void FaultRecoveries::run_recovery(uint64_t id) {
  if (auto node = recoveries_.extract(id)) node.mapped()();
}

}  // namespace remora::sim
