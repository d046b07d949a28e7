// What the files that define commands for CLI11 share.
#pragma once

#include <absl/status/statusor.h>
#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <string>

#include "client/placement_client.h"
#include "config/config_file.h"
#include "metadata/names.h"
#include "os/command_output.h"

namespace remora::cli {

// The cluster directory of a machine that has joined a cluster.
inline constexpr const char* kSystemClusterDirectory = "/etc/remora";

// What parsing produces for every command.
struct CommonArguments {
  std::string cluster_directory;  // Empty if neither --cluster nor $REMORA_CLUSTER is given.
  bool is_json = false;
  std::function<CommandResult()> run_command;

  std::filesystem::path get_directory_or_default() const {
    return cluster_directory.empty() ? kSystemClusterDirectory : cluster_directory;
  }
  // For the commands that create a cluster's authority, or need it.
  absl::StatusOr<std::filesystem::path> get_required_directory() const {
    if (!cluster_directory.empty()) return cluster_directory;
    return absl::InvalidArgumentError(
        "no cluster directory: pass --cluster DIR or set REMORA_CLUSTER");
  }
};

// If the command is given, parsing stores `run_command` in `arguments`.
inline CLI::App& add_command(CLI::App& group, CommonArguments& arguments, const char* name,
                             const char* description,
                             const std::function<CommandResult()>& run_command) {
  CLI::App& command = *group.add_subcommand(name, description);
  command.callback([&arguments, run_command] { arguments.run_command = run_command; });
  return command;
}

// `parse` converts a string to an absl::StatusOr. Its error becomes a usage error.
template <class Value, class Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const char* type_name,
                               Value& value, Parser parse, const std::string& description) {
  const auto store_value = [&value, name, parse](const std::string& text) {
    const auto result = parse(text);
    if (!result.ok()) throw CLI::ValidationError(name, std::string(result.status().message()));
    value = *result;
  };
  return command.add_option_function<std::string>(name, store_value, description)
      ->type_name(type_name);
}

// An empty path, as from an unset shell variable, must not select the option's default.
inline absl::StatusOr<std::string> parse_path(const std::string& text) {
  if (text.empty()) return absl::InvalidArgumentError("expected a path, found an empty argument");
  return text;
}

// CLI11's own conversion would read "010" as octal.
inline absl::StatusOr<int> parse_count(const std::string& text) {
  int count = 0;
  if (absl::SimpleAtoi(text, &count)) return count;
  return absl::InvalidArgumentError("expected a whole number, found '" + text + "'");
}

inline absl::StatusOr<Duration> parse_seconds(const std::string& text) {
  double seconds = 0;
  if (absl::SimpleAtod(text, &seconds)) return convert_seconds(seconds);
  return absl::InvalidArgumentError("expected a number of seconds, found '" + text + "'");
}

inline absl::StatusOr<double> parse_ratio(const std::string& text) {
  double ratio = 0;
  if (absl::SimpleAtod(text, &ratio)) return validate_ratio(ratio);
  return absl::InvalidArgumentError("expected a number, found '" + text + "'");
}

inline absl::StatusOr<std::string> parse_volume_name(const std::string& text) {
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_name(text));
  return text;
}

// Parses the NAME of VOLUME@NAME.
inline absl::StatusOr<std::string> parse_snapshot_suffix(const std::string& text) {
  REMORA_RETURN_IF_ERROR(metadata::validate_snapshot_name(text));
  return text;
}

inline absl::StatusOr<std::string> parse_host_name(const std::string& text) {
  REMORA_RETURN_IF_ERROR(metadata::validate_host_name(text));
  return text;
}

template <class... CommandArguments>
CommandResult run_client_command(CommandResult (*run)(PlacementClient&, const CommandArguments&...),
                                 const CommonArguments& arguments,
                                 const CommandArguments&... command_arguments) {
  const std::filesystem::path directory = arguments.get_directory_or_default();
  if (arguments.cluster_directory.empty() &&
      !std::filesystem::exists(directory / kClientConfigName)) {
    return arguments.get_required_directory().status();
  }
  REMORA_ASSIGN_OR_RETURN(PlacementClient client, PlacementClient::create(directory));
  return run(client, command_arguments...);
}

}  // namespace remora::cli
