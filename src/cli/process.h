// Background processes that outlive the command that starts them.
//
// A process holds a POSIX record lock on its lock file from before exec() until it exits. The
// kernel reports the holder's pid, so no stale pid exists after a crash, a reboot or a copy of the
// directory. Signals go through a pidfd, so they never reach a process that reused the pid.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/supervision.h"
#include "io/event_loop.h"
#include "reactor/descriptor_passing.h"

namespace remora::cli {

class Process {
 public:
  // Returns the holder of the lock, or nothing.
  static absl::StatusOr<std::optional<Process>> find(const std::filesystem::path& lock_path);

  Process(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  pid_t get_pid() const { return pid_; }
  // Readable once the process has exited.
  int get_pidfd() const { return pidfd_.get(); }
  bool is_paused() const;
  // Succeeds if the process has exited.
  absl::Status send_signal(int signal_number) const;
  // Returns false after `timeout`. A zombie counts as exited.
  bool wait_for_exit(Duration timeout) const;

  // These return once the signal has taken effect.
  absl::Status pause() const;
  absl::Status kill() const;

 private:
  pid_t pid_;
  FileDescriptor pidfd_;
};

// Sends SIGTERM and SIGCONT to all, and SIGKILL to those that still run after `grace_period`.
// Returns once all have exited.
absl::Status terminate_processes(const std::vector<Process>& processes, Duration grace_period);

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

}  // namespace remora::cli
