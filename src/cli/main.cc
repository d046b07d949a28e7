#include <sys/stat.h>

#include <csignal>
#include <tuple>

#include "cli/command_line.h"
#include "os/process.h"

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
