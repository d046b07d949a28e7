#include "os/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <fstream>

#include "base/status_macros.h"
#include "base/types.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora {
namespace {

using Clock = std::chrono::steady_clock;

// Only a process in uninterruptible sleep delays SIGKILL or SIGSTOP.
constexpr Duration kSignalTimeout = 60s;

// Returns zero if nobody holds the lock.
absl::StatusOr<pid_t> get_lock_holder(const std::filesystem::path& lock_path) {
  const absl::StatusOr<FileDescriptor> file = open_file(lock_path, O_RDONLY);
  if (absl::IsNotFound(file.status())) return 0;
  REMORA_RETURN_IF_ERROR(file.status());
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file->get(), F_GETLK, &lock) != 0) {
    return make_errno_status("cannot query the lock on {}", lock_path.string());
  }
  if (lock.l_type == F_UNLCK) return 0;
  if (lock.l_pid > 0) return lock.l_pid;
  return absl::FailedPreconditionError(lock_path.string() +
                                       " is locked by a process in another pid namespace");
}

}  // namespace

// glibc 2.36 declares its wrapper without C linkage.
absl::StatusOr<Process> Process::open(pid_t pid) {
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!pidfd.is_open()) return make_errno_status("cannot open pid {}", pid);
  return Process(pid, std::move(pidfd));
}

absl::StatusOr<std::optional<Process>> Process::find(const std::filesystem::path& lock_path) {
  REMORA_ASSIGN_OR_RETURN(pid_t pid, get_lock_holder(lock_path));
  while (pid != 0) {
    absl::StatusOr<Process> process = open(pid);
    // The pidfd refers to the holder only if that pid still holds the lock afterwards.
    const pid_t opened_pid = pid;
    REMORA_ASSIGN_OR_RETURN(pid, get_lock_holder(lock_path));
    if (pid == opened_pid) return process;
  }
  return std::nullopt;
}

bool Process::is_paused() const {
  const absl::StatusOr<std::string> status = read_file(fmt::format("/proc/{}/status", pid_));
  return status.ok() && status->find("\nState:\tT") != std::string::npos;
}

absl::Status Process::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0) == 0 ||
      errno == ESRCH) {
    return absl::OkStatus();
  }
  return make_errno_status("cannot send signal {} to pid {}", signal_number, pid_);
}

bool Process::wait_for_exit(Duration timeout) const {
  std::array descriptors{pollfd{.fd = pidfd_.get(), .events = POLLIN}};
  return wait_until_readable(descriptors, timeout);
}

absl::Status Process::pause() const {
  REMORA_RETURN_IF_ERROR(send_signal(SIGSTOP));
  for (const auto deadline = Clock::now() + kSignalTimeout; !is_paused();) {
    if (wait_for_exit(1ms) || Clock::now() > deadline) {
      return absl::AbortedError(fmt::format("pid {} did not stop after SIGSTOP", pid_));
    }
  }
  return absl::OkStatus();
}

absl::Status Process::kill() const {
  REMORA_RETURN_IF_ERROR(send_signal(SIGKILL));
  if (wait_for_exit(kSignalTimeout)) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("pid {} still exists {} s after SIGKILL", pid_, kSignalTimeout / 1s));
}

absl::Status terminate_processes(const std::vector<Process>& processes, Duration grace_period) {
  absl::Status status;
  for (const Process& process : processes) {
    status.Update(process.send_signal(SIGTERM));
    status.Update(process.send_signal(SIGCONT));
  }
  const auto deadline = Clock::now() + grace_period;
  for (const Process& process : processes) {
    if (!process.wait_for_exit(deadline - Clock::now())) status.Update(process.kill());
  }
  return status;
}

bool wait_until_readable(std::span<pollfd> descriptors, Duration timeout) {
  const int timeout_ms = static_cast<int>(std::max(timeout, Duration::zero()) / 1ms);
  return TEMP_FAILURE_RETRY(poll(descriptors.data(), descriptors.size(), timeout_ms)) > 0;
}

uint64_t read_process_counter(pid_t pid, const std::string& file_name, const std::string& label) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, file_name));
  for (std::string word; word != label && file >> word;) {
  }
  uint64_t value = 0;
  file >> value;
  return value;
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void reserve_descriptor_table() {
  constexpr int kDescriptorCount = 32768;  // 256 KiB of kernel memory.
  const int last_descriptor = std::min(kDescriptorCount, getdtablesize()) - 1;
  const FileDescriptor duplicate(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

void reserve_heaps() {
  constexpr int kHeapBytes = 64 * kMiB;  // glibc's HEAP_MAX_SIZE. Untouched pages take no memory.
  mallopt(M_TOP_PAD, kHeapBytes);
  mallopt(M_MMAP_THRESHOLD, kHeapBytes / 2);
  // Otherwise one later call merges all freed small blocks at once, which can take milliseconds.
  mallopt(M_MXFAST, 0);
}

}  // namespace remora
