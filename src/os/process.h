// Blocking control of other processes, and the resources of this one.
#pragma once

#include <absl/status/statusor.h>
#include <poll.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "os/file_descriptor.h"

namespace remora {

// Signals go through a pidfd, so they never reach a process that reused the pid.
class Process {
 public:
  static absl::StatusOr<Process> open(pid_t pid);
  // Returns the holder of the POSIX record lock on that file, or nothing.
  static absl::StatusOr<std::optional<Process>> find(const std::filesystem::path& lock_path);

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
  Process(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  pid_t pid_;
  FileDescriptor pidfd_;
};

// Sends SIGTERM and SIGCONT to all, and SIGKILL to those that still run after `grace_period`.
// Returns once all have exited.
absl::Status terminate_processes(const std::vector<Process>& processes, Duration grace_period);

// Returns false after `timeout`.
bool wait_until_readable(std::span<pollfd> descriptors, Duration timeout);

// Returns the number after `label` in /proc/PID/FILE_NAME, or its first number if `label` is empty.
uint64_t read_process_counter(pid_t pid, const std::string& file_name, const std::string& label);

// The default soft limit of 1024 is below the connection count of a host in a large cluster.
void raise_descriptor_limit();

// Grows the kernel's descriptor table beyond what a daemon needs, within the limit. Call it before
// the first thread starts: afterwards each doubling blocks the thread that opens a descriptor for
// an RCU grace period, which takes 10 to 80 ms.
void reserve_descriptor_table();

// Makes malloc() map each thread's heap at its full size, and keep it. Otherwise each growth calls
// mprotect(), which waits for mmap_lock behind every thread that is starting or ending.
void reserve_heaps();

}  // namespace remora
