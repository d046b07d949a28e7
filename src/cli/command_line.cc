#include "cli/command_line.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <span>

#include "base/status_macros.h"
#include "cli/client/event_commands.h"
#include "cli/client/status_command.h"
#include "cli/client/top_command.h"
#include "cli/command_definition.h"
#include "cli/dev_command_line.h"
#include "cli/host_command_line.h"
#include "cli/libvirt_command_line.h"
#include "cli/metadata_commands.h"
#include "cli/setup_command_line.h"
#include "cli/snapshot_command_line.h"
#include "cli/volume_command_line.h"
#include "os/subprocess.h"
#include "os/supervision.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments : CommonArguments {
  std::string config_path;
  bool is_check_only = false;
  std::string store_directory;
  bool is_erase_forced = false;
  VolumeCommandArguments volume;
  SnapshotArguments snapshot;
  HostArguments host;
  CopyArguments copies;
  EventArguments events;
  TopArguments top;
  dev::DevArguments dev;
  LibvirtArguments libvirt;
};

void add_status_command(CLI::App& app, Arguments& arguments) {
  add_command(app, arguments, "status", "Show the cluster's health, copies and drains",
              [&arguments] { return run_client_command(show_status, arguments); });
}

void add_top_command(CLI::App& app, Arguments& arguments) {
  TopArguments& top = arguments.top;
  CLI::App& command =
      add_command(app, arguments, "top", "Rank the attached volumes by requests, bytes or latency",
                  [&] { return run_client_command(rank_volumes, arguments, top); });
  add_parsed_option(command, "--host", "HOST", top.host, parse_host_name,
                    "Only the volumes that are attached to this host");
  add_listing_options(command, top.label_selectors, top.shows_allocated_bytes);
  add_parsed_option(command, "--sort", "KEY", top.key, parse_ranking_key,
                    "requests (default), bytes or latency");
  add_parsed_option(command, "--limit", "N", top.limit, parse_count,
                    "Show the first N volumes (default 20)")
      ->check(CLI::Range(1, 1000));
  add_parsed_option(command, "--interval", "SECONDS", top.interval, parse_seconds,
                    "How long to measure, from 0.1 to 60 (default 1)");
}

void add_events_command(CLI::App& app, Arguments& arguments) {
  EventArguments& events = arguments.events;
  CLI::App& command =
      add_command(app, arguments, "events", "Show who moved or fenced which volume, when and why",
                  [&] { return run_client_command(list_events, arguments, events); });
  add_parsed_option(command, "--volume", "NAME", events.volume, parse_volume_name,
                    "Only events of this volume");
  add_parsed_option(command, "--host", "HOST", events.host, parse_host_name,
                    "Only events about this host, or moves from or to it");
  command.add_option("--actor", events.actor, "Only events by this certificate name")
      ->type_name("NAME");
  command.add_option("--action", events.action, "Only this action, such as takeover")
      ->type_name("ACTION");
  add_parsed_option(command, "--since", "TIME", events.since, parse_event_time,
                    "An age such as 15m, or an RFC 3339 time");
  add_parsed_option(command, "--until", "TIME", events.until, parse_event_time,
                    "Only earlier events");
  add_parsed_option(command, "--limit", "N", events.limit, parse_count,
                    "Show the newest N events (default 100)")
      ->check(CLI::Range(1, 1'000'000));
}

// The daemon keeps this process's pid, and what its supervisor has passed to it.
absl::Status execute_daemon(const char* name, const Arguments& arguments) {
  std::vector<std::string> words = make_daemon_arguments(name, arguments.config_path);
  if (arguments.is_check_only) words.emplace_back("--check");
  if (arguments.is_json) words.emplace_back("--json");
  return execute_program(words, nullptr);
}

void add_daemon_commands(CLI::App& app, Arguments& arguments) {
  const auto add_daemon_command = [&](const char* name, const char* description) {
    CLI::App& command = add_command(app, arguments, name, description,
                                    [&arguments, name] { return execute_daemon(name, arguments); });
    command.add_option("--config", arguments.config_path, "TOML configuration file")
        ->type_name("FILE")
        ->required();
    command.add_flag("--check", arguments.is_check_only,
                     "Check the configuration and the certificates, and exit");
  };
  add_daemon_command("node", "Run a host's daemon in the foreground");
  add_daemon_command("placement", "Run the placement service in the foreground");
}

void add_store_commands(CLI::App& app, Arguments& arguments) {
  CLI::App& group = *app.add_subcommand("store", "Act on a store that no daemon has open");
  CLI::App& command = add_command(
      group, arguments, "erase", "Overwrite and remove a store that holds no replica",
      [&arguments] {
        std::vector<std::string> words{get_sibling_program("remorad"), "erase", "--directory",
                                       fs::absolute(arguments.store_directory)};
        if (arguments.is_erase_forced) words.emplace_back("--force");
        if (arguments.is_json) words.emplace_back("--json");
        return execute_program(words, nullptr);
      });
  add_parsed_option(command, "DIRECTORY", "", arguments.store_directory, parse_path,
                    "The store's data directory")
      ->required();
  command.add_flag("--force", arguments.is_erase_forced,
                   "Also if it holds replicas or does not open");
}

// Returns the innermost command that was given, and the words that select it.
std::pair<const CLI::App*, std::string> find_given_command(const CLI::App& app) {
  const CLI::App* command = &app;
  std::string words = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    words += " " + command->get_name();
  }
  return {command, words};
}

int print_usage_error(const CLI::App& app, const std::string& cause, bool is_json) {
  print_result(absl::InvalidArgumentError(fmt::format("{}\nRun `{} --help` for usage.", cause,
                                                      find_given_command(app).second)),
               is_json);
  return kUsageExitCode;
}

std::string describe_missing_command(const CLI::App& group) {
  std::vector<std::string> names;
  for (const CLI::App* command : group.get_subcommands({})) names.push_back(command->get_name());
  return "expected a command: " + absl::StrJoin(names, ", ");
}

// CLI11's own message lists the arguments in reverse, and omits the valid commands.
std::string describe_extra_argument(const CLI::App& app) {
  const CLI::App& command = *find_given_command(app).first;
  const std::string cause = fmt::format("unexpected argument '{}'", app.remaining(true).front());
  return command.get_subcommands({}).empty() ? cause
                                             : cause + "; " + describe_missing_command(command);
}

}  // namespace

std::variant<Invocation, int> parse_command_line(int argument_count, const char* const* arguments) {
  const auto values = std::make_shared<Arguments>();
  CLI::App app("A replicated block store whose data follows each VM to its host.", "remora");
  app.set_version_flag("--version", "remora " REMORA_VERSION);
  add_parsed_option(app, "--cluster", "DIR", values->cluster_directory, parse_path,
                    "The cluster's directory")
      ->envname("REMORA_CLUSTER");
  app.add_flag("--json", values->is_json, "Print one JSON value on stdout");
  // Commands inherit these three settings. Fallthrough passes the two options above to `app`.
  app.fallthrough()->require_subcommand(0, 1);
  app.footer(
      "Every command accepts --cluster DIR (default: $REMORA_CLUSTER, or /etc/remora) and --json.");
  app.get_formatter()->column_width(32);
  add_volume_commands(app, *values, values->volume);
  add_snapshot_commands(app, *values, values->snapshot);
  // Defining the other commands would lengthen a migration's pause.
  const bool is_volume_command = argument_count > 1 && std::string_view(arguments[1]) == "volume";
  if (!is_volume_command) {
    add_host_commands(app, *values, values->host);
    add_top_command(app, *values);
    add_copy_commands(app, *values, values->copies);
    add_events_command(app, *values);
    add_status_command(app, *values);
    add_dev_commands(app, *values, values->dev);
    add_setup_commands(app, *values);
    add_metadata_commands(app, *values);
    add_daemon_commands(app, *values);
    add_store_commands(app, *values);
    add_libvirt_commands(app, *values, values->libvirt);
  }

  // A parse that fails may not have reached --json.
  const auto fail_with_usage = [&](const std::string& cause) {
    const std::span words(arguments, argument_count);
    return print_usage_error(app, cause,
                             std::ranges::count(words, std::string_view("--json")) != 0);
  };
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ExtrasError&) {
    return fail_with_usage(describe_extra_argument(app));
  } catch (const CLI::RequiredError& error) {
    // The missing option was probably misspelled.
    const bool has_extra_argument = app.remaining_size(true) != 0;
    return fail_with_usage((has_extra_argument ? describe_extra_argument(app) + "; " : "") +
                           error.what());
  } catch (const CLI::ParseError& error) {
    return fail_with_usage(error.what());
  }
  if (!values->run_command) {
    return fail_with_usage(describe_missing_command(*find_given_command(app).first));
  }
  return Invocation{[values] { return catch_file_system_error(values->run_command); },
                    values->is_json};
}

}  // namespace remora::cli
