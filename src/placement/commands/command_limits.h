// What every step of a command must respect, however many records the command reads.
#pragma once

#include <functional>

#include "placement/state/command_deadline.h"
#include "proto/records.pb.h"

namespace remora::placement {

struct CommandLimits {
  CommandDeadline deadline;  // From the command's arrival.
  // Fails unless the caller may run the command on `record`. Requests to hosts are bound to the
  // record that has passed this check.
  std::function<absl::Status(const proto::VolumeRecord& record)> check_permission;
};

}  // namespace remora::placement
