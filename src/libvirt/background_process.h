#pragma once

#include <absl/status/statusor.h>

#include <functional>

#include "os/file_descriptor.h"

namespace remora::libvirt {

// Runs `function` in a process that outlives the hook. The caller must have only one thread.
absl::Status start_background_process(const std::function<void()>& function);
// The same. The result, the read end of a pipe, reports POLLHUP once that process has exited.
absl::StatusOr<FileDescriptor> start_awaitable_process(const std::function<void()>& function);

}  // namespace remora::libvirt
