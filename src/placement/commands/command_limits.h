// What every step of a command must respect, however many records the command reads.
#pragma once

#include <functional>

#include "placement/state/command_deadline.h"
#include "proto/records.pb.h"

namespace remora::placement {

// A paged reply ends with the entry that takes it past this size, which is half a frame's.
inline constexpr size_t kMaxPageBytes = 8 << 20;

struct CommandLimits {
  CommandDeadline deadline;  // From the command's arrival.
  // Fails unless the caller may run the command on `record`. Requests to hosts are bound to the
  // record that has passed this check.
  std::function<absl::Status(const proto::VolumeRecord& record)> check_permission;
};

}  // namespace remora::placement
