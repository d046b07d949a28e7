// Background processes that outlive the command that starts them.
//
// A process holds a POSIX record lock on its lock file from before exec() until it exits. The
// kernel reports the holder's pid to Process::find(), so no stale pid exists after a crash, a
// reboot or a copy of the directory.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "os/descriptor_passing.h"
#include "os/process.h"
#include "os/supervision.h"

namespace remora::dev {

struct LaunchOptions {
  std::vector<std::string> arguments;  // The first is the program, which is searched in PATH.
  std::filesystem::path working_directory;
  std::filesystem::path lock_path;
  std::filesystem::path log_path;            // Stdout and stderr are appended to it.
  std::string notification_name = "notify";  // Of a socket in the working directory.
  SharedDescriptor inherited_descriptor;     // Optional.
};

// A child in its own session that inherits no other descriptor of the caller. It reports readiness
// by systemd's notification protocol, as etcd and remora's daemons do. Destruction leaves it
// running.
class LaunchedProcess {
 public:
  static absl::StatusOr<LaunchedProcess> launch(const LaunchOptions& options);

  // Fails, quoting the end of the log, if the process exits first or `timeout` passes.
  absl::Status wait_until_ready(Duration timeout) const;

 private:
  LaunchedProcess(Process process, std::unique_ptr<NotificationSocket> notification_socket,
                  std::filesystem::path log_path, uint64_t log_offset_bytes);

  std::string quote_log() const;

  Process process_;
  std::unique_ptr<NotificationSocket> notification_socket_;
  std::filesystem::path log_path_;
  uint64_t log_offset_bytes_;  // Where this process's output begins.
};

}  // namespace remora::dev
