#include "dev/launched_process.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <cstring>
#include <span>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/subprocess.h"
#include "os/supervision.h"
#include "os/system_error.h"

namespace remora::dev {
namespace {

constexpr size_t kMaxPidDigitCount = 10;
constexpr size_t kQuotedLogLineCount = 10;
constexpr int kLockDescriptor = kInheritedDescriptor + 1;
constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

// If a descriptor is inherited, the last variable has space for the child to write its pid.
std::vector<std::string> make_environment(const LaunchOptions& options) {
  std::vector<std::string> environment{
      fmt::format("{}=/proc/self/cwd/{}", kNotificationVariable, options.notification_name)};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    // etcd refuses to start if one of its variables conflicts with its configuration.
    const std::string_view variable = *entry;
    if (!variable.starts_with(kNotificationVariable) && !variable.starts_with("LISTEN_") &&
        !variable.starts_with("ETCD_")) {
      environment.emplace_back(variable);
    }
  }
  if (options.inherited_descriptor) {
    environment.push_back(fmt::format("{}=1", kInheritedCountVariable));
    environment.push_back(kInheritorVariable + ("=" + std::string(kMaxPidDigitCount, '\0')));
  }
  return environment;
}

// This function and the next run between fork() and exec(), so they are async-signal-safe.
[[noreturn]] void exit_with_error(const char* action, const char* object) {
  for (const char* text : {action, object, ": ", strerrordesc_np(errno), "\n"}) {
    if (write(STDERR_FILENO, text, strlen(text)) < 0) break;
  }
  _exit(EXIT_FAILURE);
}

[[noreturn]] void execute_child(const LaunchOptions& options, int log_descriptor,
                                char* const* arguments, char* const* environment) {
  setsid();
  sigset_t signals;
  sigemptyset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  // A placeholder gives the lock its number in both cases.
  const SharedDescriptor& inherited = options.inherited_descriptor;
  dup2(inherited ? inherited->get() : STDIN_FILENO, kInheritedDescriptor);
  fcntl(kInheritedDescriptor, F_SETFD, inherited ? 0 : FD_CLOEXEC);
  close_range(kLockDescriptor, ~0U, 0);
  if (open(options.lock_path.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR) != kLockDescriptor ||
      fcntl(kLockDescriptor, F_SETLK, &kWholeFileLock) != 0) {
    exit_with_error("cannot lock ", options.lock_path.c_str());
  }
  if (chdir(options.working_directory.c_str()) != 0) {
    exit_with_error("cannot enter ", options.working_directory.c_str());
  }
  execvpe(arguments[0], arguments, environment);
  exit_with_error("cannot run ", arguments[0]);
}

}  // namespace

absl::StatusOr<LaunchedProcess> LaunchedProcess::launch(const LaunchOptions& options) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor log,
                          open_file(options.log_path, O_WRONLY | O_CREAT | O_APPEND));
  const uint64_t log_offset_bytes = std::filesystem::file_size(options.log_path);
  REMORA_ASSIGN_OR_RETURN(
      auto notification_socket,
      NotificationSocket::create(options.working_directory / options.notification_name));
  std::vector<std::string> environment = make_environment(options);
  const std::vector<char*> environment_pointers = make_pointer_array(environment);
  const std::vector<char*> argument_pointers = make_pointer_array(options.arguments);

  const pid_t pid = fork();
  if (pid < 0) return make_errno_status("cannot fork");
  if (pid == 0) {
    if (options.inherited_descriptor) {
      char* const end = environment.back().data() + environment.back().size();
      std::to_chars(end - kMaxPidDigitCount, end, getpid());
    }
    execute_child(options, log.get(), argument_pointers.data(), environment_pointers.data());
  }
  REMORA_ASSIGN_OR_RETURN(Process process, Process::open(pid));
  return LaunchedProcess(std::move(process), std::move(notification_socket), options.log_path,
                         log_offset_bytes);
}

LaunchedProcess::LaunchedProcess(Process process,
                                 std::unique_ptr<NotificationSocket> notification_socket,
                                 std::filesystem::path log_path, uint64_t log_offset_bytes)
    : process_(std::move(process)),
      notification_socket_(std::move(notification_socket)),
      log_path_(std::move(log_path)),
      log_offset_bytes_(log_offset_bytes) {}

absl::Status LaunchedProcess::wait_until_ready(Duration timeout) const {
  std::array descriptors{pollfd{.fd = process_.get_pidfd(), .events = POLLIN},
                         pollfd{.fd = notification_socket_->get_descriptor(), .events = POLLIN}};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (wait_until_readable(descriptors, deadline - std::chrono::steady_clock::now())) {
    if (descriptors[0].revents != 0) return absl::AbortedError("exited at start-up" + quote_log());
    if (notification_socket_->receive_readiness()) return absl::OkStatus();
  }
  return absl::DeadlineExceededError(
      fmt::format("is not ready after {} s{}", timeout / 1s, quote_log()));
}

std::string LaunchedProcess::quote_log() const {
  const std::string text = read_file(log_path_, log_offset_bytes_).value_or("");
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  if (lines.empty()) return "; it wrote nothing to " + log_path_.string();
  const auto last_lines = std::span(lines).last(std::min(lines.size(), kQuotedLogLineCount));
  return fmt::format("; {} ends with:\n  {}", log_path_.string(),
                     absl::StrJoin(last_lines, "\n  "));
}

}  // namespace remora::dev
