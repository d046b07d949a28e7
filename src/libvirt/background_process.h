#pragma once

#include <absl/status/status.h>

#include <functional>

namespace remora::libvirt {

// Runs `function` in a process that outlives the hook. The caller must have only one thread.
absl::Status start_background_process(const std::function<void()>& function);

}  // namespace remora::libvirt
