#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <string>

namespace remora::libvirt {

struct QemuCommandLine {
  pid_t pid = 0;
  bool is_incoming = false;  // QEMU loads a migrated or saved state.
};

// Fails unless exactly one process has `-uuid domain_uuid`, and `expected_pid` if that is nonzero.
// Needs root, because the `hidepid` option of /proc hides other users' processes.
absl::StatusOr<QemuCommandLine> read_qemu_command_line(const std::string& domain_uuid,
                                                       pid_t expected_pid);

}  // namespace remora::libvirt
