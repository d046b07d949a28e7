#include "bench/rig/device_server.h"

#include <fmt/core.h>
#include <pthread.h>

#include <iostream>
#include <thread>

#include "base/status_macros.h"
#include "bench/rig/flash_file_system.h"

namespace remora::bench {

absl::Status serve_devices(const DeviceOptions& options) {
  std::map<std::string, FlashFileSystem> devices;
  for (const auto& [directory, size_bytes] : options.mounts) {
    FlashFileSystem& device =
        devices.try_emplace(directory, size_bytes, options.has_delays).first->second;
    REMORA_RETURN_IF_ERROR(device.mount_at(directory));
  }
  std::jthread thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      for (auto& [directory, device] : devices) device.poll_requests();
    }
  });
  cpu_set_t cores = {};
  CPU_SET(options.core, &cores);
  if (const int error = pthread_setaffinity_np(thread.native_handle(), sizeof cores, &cores)) {
    return absl::ErrnoToStatus(error, fmt::format("cannot run on core={}", options.core));
  }
  for (std::string line; std::getline(std::cin, line);) {
    Json counters;
    for (const auto& [directory, device] : devices) counters[directory] = device.get_counters();
    std::cout << counters << '\n' << std::flush;
  }
  return absl::OkStatus();
}

}  // namespace remora::bench
