#include "bench/subprocess.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>

#include "base/check.h"
#include "base/status_macros.h"

namespace remora::bench {
namespace {

// Unlike a pipe, this needs no concurrent reader, and no end of file from the program's children.
class OutputFile {
 public:
  OutputFile() : descriptor_(memfd_create("output", MFD_CLOEXEC)) {
    REMORA_CHECK(descriptor_ >= 0);
  }
  ~OutputFile() { close(descriptor_); }
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;

  int get_descriptor() const { return descriptor_; }

  std::string read_text() const {
    std::string text(lseek(descriptor_, 0, SEEK_END), '\0');
    REMORA_CHECK_EQ(pread(descriptor_, text.data(), text.size(), 0), std::ssize(text));
    return text;
  }

 private:
  int descriptor_;
};

absl::StatusOr<pid_t> spawn_process(std::vector<std::string>& arguments, const OutputFile& output,
                                    const OutputFile& errors) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output.get_descriptor(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, errors.get_descriptor(), STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return absl::ErrnoToStatus(error, "cannot run " + arguments[0]);
  return pid;
}

bool wait_for_exit(pid_t pid, Seconds timeout) {
  pollfd request{.fd = static_cast<int>(syscall(SYS_pidfd_open, pid, 0)), .events = POLLIN};
  REMORA_CHECK(request.fd >= 0);
  const absl::Cleanup close_descriptor = [&] { close(request.fd); };
  return TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(to_milliseconds(timeout)))) > 0;
}

}  // namespace

absl::StatusOr<std::string> run_subprocess(std::vector<std::string> arguments, Seconds timeout) {
  const OutputFile output;
  const OutputFile errors;
  REMORA_ASSIGN_OR_RETURN(const pid_t pid, spawn_process(arguments, output, errors));
  const bool has_exited = wait_for_exit(pid, timeout);
  if (!has_exited) kill(-pid, SIGKILL);
  int wait_status = 0;
  REMORA_CHECK_EQ(waitpid(pid, &wait_status, 0), pid);
  if (wait_status == 0) return output.read_text();

  const std::string command = fmt::format("`{}`", fmt::join(arguments, " "));
  if (!has_exited) {
    return absl::DeadlineExceededError(
        fmt::format("{} did not exit within timeout={} s", command, timeout.count()));
  }
  std::string message = errors.read_text();
  absl::StripTrailingAsciiWhitespace(&message);
  return absl::UnknownError(
      WIFEXITED(wait_status)
          ? fmt::format("{} exited with status {}: {}", command, WEXITSTATUS(wait_status), message)
          : fmt::format("{} died of signal {}: {}", command, WTERMSIG(wait_status), message));
}

std::string get_sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

}  // namespace remora::bench
