#include "patch/session_watchdog.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <set>

#include "os/system_error.h"

namespace remora::patch {
namespace {

// A process may fork during a scan of /proc, so scans repeat until one finds no new process.
void kill_session(pid_t session_id) {
  std::set<pid_t> killed_pids;
  for (bool has_new_process = true; std::exchange(has_new_process, false);) {
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      pid_t pid = 0;
      if (absl::SimpleAtoi(entry.path().filename().string(), &pid) && getsid(pid) == session_id) {
        kill(pid, SIGKILL);
        has_new_process |= killed_pids.insert(pid).second;
      }
    }
  }
}

[[noreturn]] void run_watchdog(int pipe_reader, pid_t session_id) {
  setsid();
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  dup2(pipe_reader, STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  char byte = 0;
  TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1));
  kill_session(session_id);
  _exit(EXIT_SUCCESS);
}

}  // namespace

absl::StatusOr<std::unique_ptr<SessionWatchdog>> SessionWatchdog::start(pid_t session_id) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_errno_status("cannot create a pipe");
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return make_errno_status("cannot fork");
  if (pid == 0) run_watchdog(reader.get(), session_id);
  return std::unique_ptr<SessionWatchdog>(new SessionWatchdog(pid, std::move(writer)));
}

SessionWatchdog::~SessionWatchdog() {
  pipe_writer_ = {};
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void SessionWatchdog::cancel_kill() const { kill(pid_, SIGKILL); }

}  // namespace remora::patch
