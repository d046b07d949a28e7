// What a command prints.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <nlohmann/json.hpp>
#include <string>

#include "base/text_table.h"

namespace remora {

using Json = nlohmann::ordered_json;

struct Output {
  Json json;         // For --json.
  std::string text;  // For people. Every line ends with a newline.
  // Not OK if the command has a result to print and must fail nonetheless.
  absl::Status status = absl::OkStatus();
};

using CommandResult = absl::StatusOr<Output>;

// Returns null for an empty string.
Json make_string_or_null(const std::string& text);

// As in "1 volume" and "2 volumes".
std::string format_count(uint64_t count, const char* noun);

// Commands use the throwing overloads of std::filesystem.
CommandResult catch_file_system_error(absl::FunctionRef<CommandResult()> run_command);

// Prints the output to stdout and any error to stderr. JSON output has the error too, with a stable
// code. Returns the exit code.
int print_result(const CommandResult& result, bool is_json);

// These print a line to stderr.
void print_diagnostic(const std::string& message);
void print_error(const absl::Status& status);

}  // namespace remora
