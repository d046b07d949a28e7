// Injects disk faults into a running daemon, for tests and benchmarks.
#pragma once

#include <memory>
#include <string>

#include "io/disk.h"
#include "io/event_loop.h"

namespace remora {

// Returns `disk` with the fault that the file at `fault_path` names, which is read every 10 ms.
// docs/dev-clusters.md lists the names. Any other content, or an absent file, is no fault.
std::unique_ptr<Disk> inject_disk_faults(EventLoop& loop, std::unique_ptr<Disk> disk,
                                         std::string fault_path);

}  // namespace remora
