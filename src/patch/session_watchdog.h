#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <memory>

#include "os/file_descriptor.h"

namespace remora::patch {

// A child process that kills every process of a session when this object is destroyed, or when
// this process ends for any reason, SIGKILL included. A process group would not be enough, because
// timeout(1) and shells with job control create their own.
class SessionWatchdog {
 public:
  static absl::StatusOr<std::unique_ptr<SessionWatchdog>> start(pid_t session_id);
  SessionWatchdog(const SessionWatchdog&) = delete;
  SessionWatchdog& operator=(const SessionWatchdog&) = delete;
  // Returns once the watchdog has exited.
  ~SessionWatchdog();

  // Ends the watchdog, and leaves the session's processes running.
  void cancel_kill() const;

 private:
  SessionWatchdog(pid_t pid, FileDescriptor pipe_writer)
      : pid_(pid), pipe_writer_(std::move(pipe_writer)) {}

  pid_t pid_;
  FileDescriptor pipe_writer_;  // The watchdog waits for this pipe's end of file.
};

}  // namespace remora::patch
