// `remora events`. docs/monitoring.md describes its output.
#pragma once

#include <absl/time/time.h>

#include <string>

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

// Empty fields match every event.
struct EventArguments {
  std::string volume;
  std::string host;
  std::string actor;
  std::string action;
  absl::Time since = absl::UnixEpoch();
  absl::Time until = absl::InfiniteFuture();
  int limit = 100;
};

// Accepts an RFC 3339 time, or a duration before now such as "90s" or "1h30m".
absl::StatusOr<absl::Time> parse_event_time(const std::string& text);

// Prints the newest `limit` events that match, oldest first.
CommandResult list_events(PlacementClient& client, const EventArguments& arguments);

}  // namespace remora::cli
