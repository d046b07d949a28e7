#include "os/subprocess.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <tuple>

#include "base/check.h"
#include "base/status_macros.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora {
namespace {

// Returns the child's pid, or -1. If exec() fails, the child writes errno to `error_pipe`.
// posix_spawn() would do, but cannot set the signal for the parent's death.
pid_t spawn_child(char* const* arguments, int output, int errors, int error_pipe) {
  const pid_t parent = getpid();
  const pid_t child = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setsid();
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(errors, STDERR_FILENO);
  if (getppid() == parent) execvp(arguments[0], arguments);
  static_cast<void>(write(error_pipe, &errno, sizeof errno));
  _exit(EXIT_FAILURE);
}

}  // namespace

Subprocess::Subprocess()
    : output_(memfd_create("stdout", MFD_CLOEXEC)), errors_(memfd_create("stderr", MFD_CLOEXEC)) {}

absl::StatusOr<std::unique_ptr<Subprocess>> Subprocess::start(
    const std::vector<std::string>& arguments) {
  // With an inherited SIG_IGN, the kernel would discard the child's exit status.
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  std::unique_ptr<Subprocess> self(new Subprocess());
  std::array<int, 2> pipe_ends{};
  if (!self->output_.is_open() || !self->errors_.is_open() ||
      pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_errno_status("cannot capture the output of {}", arguments[0]);
  }
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  const pid_t pid = spawn_child(make_pointer_array(arguments).data(), self->output_.get(),
                                self->errors_.get(), writer.get());
  if (pid < 0) return make_errno_status("cannot fork");
  writer = {};
  REMORA_ASSIGN_OR_RETURN(self->process_, Process::open(pid));
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(read(reader.get(), &error_number, sizeof error_number)) > 0) {
    return absl::ErrnoToStatus(error_number, "cannot run " + arguments[0]);
  }
  return self;
}

Subprocess::~Subprocess() {
  if (!process_ || wait_status_) return;
  kill(-process_->get_pid(), SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_->get_pid(), nullptr, 0));
}

std::optional<int> Subprocess::wait_for_exit(Duration timeout) {
  if (!wait_status_ && process_->wait_for_exit(timeout)) {
    REMORA_CHECK_EQ(waitpid(process_->get_pid(), &wait_status_.emplace(), 0), process_->get_pid());
  }
  return wait_status_;
}

absl::StatusOr<std::string> Subprocess::read_output() const {
  return read_content(output_, "a child's stdout");
}

absl::StatusOr<std::string> Subprocess::read_errors() const {
  return read_content(errors_, "a child's stderr");
}

absl::StatusOr<std::string> run_subprocess(const std::vector<std::string>& arguments,
                                           std::chrono::duration<double> timeout) {
  REMORA_ASSIGN_OR_RETURN(const auto child, Subprocess::start(arguments));
  const std::optional<int> status = child->wait_for_exit(std::chrono::ceil<Duration>(timeout));
  if (status == 0) return child->read_output();

  const std::string command = fmt::format("`{}`", fmt::join(arguments, " "));
  if (!status) {
    return absl::DeadlineExceededError(
        fmt::format("{} did not exit within timeout={} s", command, timeout.count()));
  }
  REMORA_ASSIGN_OR_RETURN(std::string message, child->read_errors());
  absl::StripTrailingAsciiWhitespace(&message);
  return absl::UnknownError(
      WIFEXITED(*status)
          ? fmt::format("{} exited with status {}: {}", command, WEXITSTATUS(*status), message)
          : fmt::format("{} ended on signal {}: {}", command, WTERMSIG(*status), message));
}

std::string get_sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace remora
