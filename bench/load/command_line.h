// The commands and options of remora-bench, which docs/remora-bench.md describes.
#pragma once

#include <functional>
#include <string>
#include <variant>

#include "bench/load/session.h"

namespace remora::bench {

enum class ExitStatus : uint8_t { kSuccess = 0, kWrongRead = 1, kIoError = 2, kOtherFailure = 3 };

struct Invocation {
  std::string scenario_name;
  std::function<absl::Status(Session&)> run_scenario;
  SessionOptions session;
  bool is_json = false;
  std::string output_path;
};

// Returns an exit status after it has printed the help or a usage error.
std::variant<Invocation, ExitStatus> parse_command_line(int argument_count,
                                                        const char* const* arguments);

}  // namespace remora::bench
