#include "os/command_output.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "os/system_error.h"

namespace remora {
namespace {

absl::Status print_output(Output output, bool is_json) {
  if (!output.status.ok()) {
    output.json["error"] = {
        {"code", absl::AsciiStrToLower(absl::StatusCodeToString(output.status.code()))},
        {"message", std::string(output.status.message())}};
  }
  // A path can hold bytes that are not UTF-8, which JSON cannot represent.
  const std::string text =
      is_json ? output.json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n"
              : output.text;
  if (std::fputs(text.c_str(), stdout) == EOF || std::fflush(stdout) == EOF) {
    output.status.Update(make_errno_status("the command ran, but writing to stdout failed"));
  }
  return output.status;
}

}  // namespace

Json make_string_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

std::string format_count(uint64_t count, const char* noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

CommandResult catch_file_system_error(absl::FunctionRef<CommandResult()> run_command) {
  try {
    return run_command();
  } catch (const std::filesystem::filesystem_error& error) {
    return absl::UnknownError(
        fmt::format("cannot access '{}': {}", error.path1().string(), error.code().message()));
  }
}

int print_result(const CommandResult& result, bool is_json) {
  const absl::Status status =
      print_output(result.value_or(Output{.status = result.status()}), is_json);
  if (status.ok()) return EXIT_SUCCESS;
  print_error(status);
  return EXIT_FAILURE;
}

void print_diagnostic(const std::string& message) {
  static_cast<void>(std::fputs((message + "\n").c_str(), stderr));
}

void print_error(const absl::Status& status) {
  print_diagnostic("remora: " + std::string(status.message()));
}

}  // namespace remora
