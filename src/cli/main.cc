#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <tuple>

#include "cli/command_line.h"
#include "os/process.h"

namespace {

// Otherwise the next file or socket would receive the number of a closed standard stream. The
// opposite access mode makes each use of that stream fail with EBADF.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0)
      std::ignore = open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// A shared library's initializer opens an eventfd before main().
[[gnu::section(".preinit_array"),
  gnu::used]] void (*const kPreinitFunction)() = reserve_standard_descriptors;

}  // namespace

int main(int argument_count, char** arguments) {
  umask(S_IRWXG | S_IRWXO);
  remora::raise_descriptor_limit();
  // A write beyond RLIMIT_FSIZE then fails with EFBIG, so the command removes its partial files.
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  const auto parsed = remora::cli::parse_command_line(argument_count, arguments);
  if (const int* exit_code = std::get_if<int>(&parsed)) return *exit_code;
  const auto& invocation = std::get<remora::cli::Invocation>(parsed);
  return remora::print_result(invocation.run_command(), invocation.is_json);
}
