// How an I/O thread on shared cores gets a core and waits for events. See docs/cores.md, and
// journal/core-rotation.md for the measurements. Performs no I/O.
#pragma once

#include <cstdint>

#include "io/event_loop.h"

namespace remora {

enum class HostLoad : uint8_t {
  kLow,        // Ordinary threads get a core at once.
  kHigh,       // They wait for guests' time slices.
  kSaturated,  // And hardly any core is idle.
};

struct SchedulingState {
  HostLoad host_load = HostLoad::kHigh;
  bool is_real_time_available = false;
  // The thread has frequent events, and either a high load or a guest with a closed loop.
  bool is_polling_useful = false;
  bool has_disk_requests = false;
  Duration time_since_event{};
};

enum class SchedulingAction : uint8_t { kSleep, kPoll, kRealTimeSleep, kRealTimePoll };

// Spans a write's round trip to a store.
inline constexpr Duration kMaxRealTimePollDuration = 200us;

constexpr SchedulingAction choose_scheduling_action(const SchedulingState& state) {
  // Linux wakes an ordinary thread on an idle core, but a real-time one on its last core.
  if (state.host_load == HostLoad::kLow)
    return state.is_polling_useful ? SchedulingAction::kPoll : SchedulingAction::kSleep;
  // An ordinary thread that polls beside a guest waits for that guest's time slices.
  if (!state.is_real_time_available) return SchedulingAction::kSleep;
  // A file system can complete a write on a kernel worker that is bound to this core.
  const bool should_poll = state.host_load == HostLoad::kHigh && state.is_polling_useful &&
                           !state.has_disk_requests &&
                           state.time_since_event < kMaxRealTimePollDuration;
  return should_poll ? SchedulingAction::kRealTimePoll : SchedulingAction::kRealTimeSleep;
}

}  // namespace remora
