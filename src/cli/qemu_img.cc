#include "cli/qemu_img.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/status_macros.h"
#include "cli/files.h"
#include "cli/output.h"
#include "cli/supervision.h"
#include "reactor/system_error.h"

namespace remora::cli {
namespace {

constexpr int kPollIntervalMs = 100;
constexpr int kExecFailureExitCode = 127;

// Receives all of stdout so far. An error kills qemu-img.
using OutputHandler = absl::FunctionRef<absl::Status(const std::string&)>;

// Runs between fork() and exec(), so it is async-signal-safe.
[[noreturn]] void execute_qemu_img(char* const* arguments, pid_t parent, int output, int errors) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);  // Ctrl-C reaches only the parent, which then ends the child.
  dup2(output, STDOUT_FILENO);
  dup2(errors, STDERR_FILENO);
  if (getppid() == parent) execvp(arguments[0], arguments);
  _exit(kExecFailureExitCode);
}

absl::StatusOr<std::string> read_output(int descriptor, OutputHandler on_output) {
  std::string output;
  std::array<char, 4096> buffer{};
  for (pollfd entry{descriptor, POLLIN, 0};;) {
    if (poll(&entry, 1, kPollIntervalMs) > 0) {
      const ssize_t count = read(descriptor, buffer.data(), buffer.size());
      if (count < 0) return make_errno_status("cannot read the output of qemu-img");
      if (count == 0) return output;
      output.append(buffer.data(), count);
    }
    REMORA_RETURN_IF_ERROR(on_output(output));
  }
}

absl::Status describe_failure(int wait_status, const FileDescriptor& errors) {
  if (WIFSIGNALED(wait_status)) {
    return absl::UnknownError(fmt::format("qemu-img ended on signal {}", WTERMSIG(wait_status)));
  }
  if (WEXITSTATUS(wait_status) == kExecFailureExitCode) {
    return absl::FailedPreconditionError("cannot run qemu-img; install the package qemu-utils");
  }
  REMORA_ASSIGN_OR_RETURN(const std::string text,
                          read_file(fmt::format("/proc/self/fd/{}", errors.get())));
  return absl::UnknownError(absl::StripAsciiWhitespace(text));
}

absl::StatusOr<std::string> run_qemu_img(std::vector<std::string> arguments,
                                         OutputHandler on_output) {
  arguments.insert(arguments.begin(), "qemu-img");
  const std::vector<char*> pointers = make_pointer_array(arguments);
  const FileDescriptor errors(memfd_create("qemu-img-stderr", MFD_CLOEXEC));
  std::array<int, 2> pipe_ends{};
  if (errors.get() < 0 || pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_errno_status("cannot capture the output of qemu-img");
  }
  const FileDescriptor reader(pipe_ends[0]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child == 0) execute_qemu_img(pointers.data(), parent, pipe_ends[1], errors.get());
  close(pipe_ends[1]);
  if (child < 0) return make_errno_status("cannot fork");

  absl::StatusOr<std::string> output = read_output(reader.get(), on_output);
  if (!output.ok()) kill(child, SIGKILL);
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(child, &wait_status, 0)) < 0) {
    return make_errno_status("cannot wait for qemu-img");
  }
  if (output.ok() && wait_status != 0) return describe_failure(wait_status, errors);
  return output;
}

// qemu-img -p prints lines such as "    (12.34/100%)\r".
double parse_progress(const std::string& output) {
  const size_t end = output.rfind("/100%)");
  const size_t begin = output.rfind('(', end) + 1;
  double percent = 0;
  return end != std::string::npos && absl::SimpleAtod(output.substr(begin, end - begin), &percent)
             ? percent / 100
             : 0;
}

}  // namespace

absl::StatusOr<ImageInfo> inspect_image(const std::filesystem::path& path,
                                        const std::string& format) {
  std::vector<std::string> arguments{"info", "--output=json", path};
  if (!format.empty()) arguments.push_back("--format=" + format);
  REMORA_ASSIGN_OR_RETURN(
      const std::string output,
      run_qemu_img(std::move(arguments), [](const std::string&) { return absl::OkStatus(); }));
  try {
    const Json info = Json::parse(output);
    return ImageInfo{
        info.at("format"), info.at("virtual-size"),
        info.value("backing-filename",
                   info.value(Json::json_pointer("/format-specific/data/data-file"), ""))};
  } catch (const Json::exception& error) {
    return absl::UnknownError(fmt::format("unexpected output of qemu-img info: {}", error.what()));
  }
}

absl::Status convert_image(const std::vector<std::string>& arguments, ProgressHandler on_progress) {
  std::vector<std::string> command{"convert", "-p"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return run_qemu_img(
             std::move(command),
             [&](const std::string& output) { return on_progress(parse_progress(output)); })
      .status();
}

}  // namespace remora::cli
