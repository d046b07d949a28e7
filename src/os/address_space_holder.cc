#include "os/address_space_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstddef>

#include "os/system_error.h"

// The alias of clone() that sanitizers do not intercept. They would treat the call as a fork().
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace remora {
namespace {

constexpr size_t kStackBytes = 64 << 10;

// Both processes use the calling thread's thread-local storage, so they make only system calls.
struct Launch {
  alignas(16) std::byte launcher_stack[kStackBytes];
  alignas(16) std::byte holder_stack[kStackBytes];
  int read_descriptor;
  pid_t holder_id;
};
Launch launch;

[[clang::disable_sanitizer_instrumentation]] int wait_for_end_of_pipe(void* /*argument*/) {
  char byte = 0;
  syscall(SYS_read, STDIN_FILENO, &byte, 1);
  return 0;
}

// Exits at once, so that the holder gets a parent which reaps it.
[[clang::disable_sanitizer_instrumentation]] int launch_holder(void* /*argument*/) {
  const uint64_t all_signals = UINT64_MAX;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, nullptr, sizeof all_signals);
  syscall(SYS_prctl, PR_SET_NAME, "remora-unmap");
  if (launch.read_descriptor != STDIN_FILENO)
    syscall(SYS_dup3, launch.read_descriptor, STDIN_FILENO, 0);
  if (syscall(SYS_close_range, STDOUT_FILENO, ~0U, 0) != 0) return 0;
  launch.holder_id =
      __clone(wait_for_end_of_pipe, launch.holder_stack + kStackBytes, CLONE_VM | SIGCHLD, nullptr);
  return 0;
}

}  // namespace

absl::StatusOr<pid_t> start_address_space_holder() {
  // The write end stays open until this process exits or executes another program.
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_errno_status("cannot create a pipe");
  launch.read_descriptor = ends[0];
  launch.holder_id = -1;
  const pid_t launcher_id =
      __clone(launch_holder, launch.launcher_stack + kStackBytes, CLONE_VM | CLONE_VFORK, nullptr);
  absl::Status status =
      launch.holder_id < 0 ? make_errno_status("cannot start remora-unmap") : absl::OkStatus();
  if (launcher_id > 0) waitpid(launcher_id, nullptr, __WALL);
  close(ends[0]);
  if (!status.ok()) return status;
  return launch.holder_id;
}

}  // namespace remora
