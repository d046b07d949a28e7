#include <sys/stat.h>

#include <span>

#include "cli/command_line.h"
#include "os/process.h"

// Defined by deferred_initializers.ld.
using Initializer = void (*)();
extern "C" Initializer deferred_initializers_begin[], deferred_initializers_end[];

namespace remora::cli {
namespace {

void run_deferred_initializers() {
  for (const Initializer run : std::span(deferred_initializers_begin, deferred_initializers_end))
    run();
}

int run_main(int argument_count, const char* const* arguments) {
  umask(S_IRWXG | S_IRWXO);
  raise_descriptor_limit();
  const std::variant<Invocation, int> parsed = parse_command_line(argument_count, arguments);
  if (const int* exit_code = std::get_if<int>(&parsed)) return *exit_code;
  const auto& invocation = std::get<Invocation>(parsed);
  if (!invocation.is_volume_command) run_deferred_initializers();
  return print_result(invocation.run_command(), invocation.is_json);
}

}  // namespace
}  // namespace remora::cli

int main(int argument_count, char** arguments) {
  return remora::cli::run_main(argument_count, arguments);
}
