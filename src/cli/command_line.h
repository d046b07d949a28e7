#pragma once

#include <functional>
#include <variant>

#include "os/command_output.h"

namespace remora::cli {

struct Invocation {
  std::function<CommandResult()> run_command;
  bool is_json = false;
};

inline constexpr int kUsageExitCode = 2;

// Returns an exit code instead if it has printed help, the version or a usage error.
std::variant<Invocation, int> parse_command_line(int argument_count, const char* const* arguments);

}  // namespace remora::cli
