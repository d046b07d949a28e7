// Moves a running VM to another host, as a hypervisor's live migration does.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "bench/load/histogram.h"
#include "bench/load/session.h"

namespace remora::bench {

enum class SwitchoverMode : uint8_t { kFirstWrite, kPrepared, kUnprepared };

const std::map<std::string, SwitchoverMode>& get_switchover_modes();
std::string get_mode_name(SwitchoverMode mode);

struct MigrationOptions {
  SwitchoverMode mode = SwitchoverMode::kPrepared;
  Seconds memory_copy_time{0.5};
};

// Returns the pause: from the guest's stop until its first write completed on `destination`.
// Fails if the old URI still serves a read or a write afterwards. The workload must include writes.
absl::StatusOr<Seconds> migrate_instance(Session& session, Instance& instance,
                                         const std::string& destination,
                                         const MigrationOptions& options);

struct Move {
  Instance* instance;
  std::string destination;
  // If set, runs on another thread when the first write has completed on `destination`.
  std::function<void()> handle_resume = nullptr;
};

// The same for several VMs: all are prepared, and then all switch over at the same moment.
// Calls for different instances may run concurrently.
absl::StatusOr<std::vector<Seconds>> migrate_together(Session& session,
                                                      const std::vector<Move>& moves,
                                                      const MigrationOptions& options);

// Returns the fields pause_p50_ms, pause_p99_ms and pause_max_ms.
Json summarize_pauses(const Histogram& pauses);

}  // namespace remora::bench
