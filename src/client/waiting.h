// The loop of the commands that wait for the cluster.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <optional>
#include <string>

#include "io/event_loop.h"

namespace remora {

// Returns the delay before the next poll of a wait that has lasted `elapsed_time`.
Duration get_poll_interval(Duration elapsed_time);

// Calls `poll` until it returns an empty string, and prints what else it returns, which describes
// the remaining work, on stderr. Outlasts an outage of the placement service, and returns any other
// error. Fails with kDeadlineExceeded, and the last description, after `timeout`.
absl::Status poll_until_done(std::optional<Duration> timeout,
                             absl::FunctionRef<absl::StatusOr<std::string>()> poll);

}  // namespace remora
