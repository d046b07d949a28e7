#include "cli/command_line.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "base/status_macros.h"
#include "cli/command_definition.h"
#include "cli/config_check.h"
#include "cli/config_file.h"
#include "cli/daemons.h"
#include "cli/dev_commands.h"
#include "cli/event_commands.h"
#include "cli/host_commands.h"
#include "cli/libvirt_hook.h"
#include "cli/maintenance_commands.h"
#include "cli/metadata_commands.h"
#include "cli/setup_command_line.h"
#include "cli/sizes.h"
#include "cli/status_command.h"
#include "cli/volume_command_line.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments : CommonArguments {
  std::string config_path;
  bool is_check_only = false;
  VolumeCommandArguments volume;
  HostArguments host;
  EventArguments events;
  DevArguments dev;
  LibvirtHookArguments libvirt_hook;
};

absl::StatusOr<Duration> parse_seconds(const std::string& text) {
  double seconds = 0;
  if (absl::SimpleAtod(text, &seconds)) return convert_seconds(seconds);
  return absl::InvalidArgumentError("expected a number of seconds, found '" + text + "'");
}

absl::StatusOr<int> parse_positive_count(const std::string& text) {
  REMORA_ASSIGN_OR_RETURN(const int count, parse_count(text));
  if (count > 0) return count;
  return absl::InvalidArgumentError("expected at least 1, found '" + text + "'");
}

void add_host_commands(CLI::App& app, Arguments& arguments) {
  CLI::App& group = *app.add_subcommand("host", "List, drain, maintain and remove hosts");
  const auto add_host_command = [&](const char* name, auto run, const char* description) -> auto& {
    return add_command(group, arguments, name, description, [&arguments, run] {
      return run_client_command(run, arguments, arguments.host);
    });
  };
  const auto add_name_option = [&](CLI::App& command, const char* description) {
    return add_parsed_option(command, "HOST", "", arguments.host.name, parse_host_name,
                             description);
  };
  HostArguments& host = arguments.host;
  const auto add_timeout_option = [&](CLI::App& command) {
    return add_parsed_option(command, "--timeout", "SECONDS", host.timeout, parse_seconds,
                             "Stop waiting and fail after this time; the request stays in effect");
  };

  add_name_option(add_host_command("list", list_hosts, "Show each host's state and use"),
                  "List only this host");
  auto& drain = add_host_command("drain", drain_host,
                                 "Place nothing new on a host, and move its replicas away");
  add_name_option(drain, "The host")->required();
  CLI::Option* wait = drain.add_flag(
      "--wait", host.waits, "Return when no replica remains; the hypervisor must move the VMs");
  add_timeout_option(drain)->needs(wait);
  add_name_option(add_host_command("undrain", undrain_host, "Return a host to service"), "The host")
      ->required();

  auto& maintenance = add_host_command("maintenance", change_maintenance,
                                       "Wait until a host can reboot with its replicas in place");
  add_name_option(maintenance, "The host")->required();
  CLI::Option* end =
      maintenance.add_flag("--end", host.ends_maintenance, "End the maintenance, or its request");
  maintenance.add_flag("--wait", host.waits, "With --end: return when the host has caught up");
  add_parsed_option(maintenance, "--max-downtime", "SECONDS", host.max_downtime, parse_seconds,
                    "Replace the host's replicas if it is down this long (default 3600)")
      ->excludes(end);
  maintenance
      .add_flag("--allow-attached", host.allows_attached_volumes,
                "Do not wait for guests to leave, because only the daemon restarts")
      ->excludes(end);
  add_timeout_option(maintenance);

  auto& plan = add_host_command("plan", plan_maintenance,
                                "Propose batches of hosts, and a destination for each volume");
  plan.add_option("HOST", host.planned_hosts, "The hosts to patch (default: all)")->type_name("");
  add_parsed_option(plan, "--batch-size", "N", host.max_batch_size, parse_positive_count,
                    "At most this many hosts in a batch (default: the largest domain's)");
  add_parsed_option(plan, "--max-volumes-per-host", "N", host.max_volumes_per_host,
                    parse_positive_count,
                    "Attached volumes on a destination (default: 25% above the mean)");

  auto& remove =
      add_host_command("remove", remove_host, "Replace a host's replicas, and retire it for good");
  add_name_option(remove, "The host")->required();
  add_timeout_option(remove);
}

void add_status_command(CLI::App& app, Arguments& arguments) {
  add_command(app, arguments, "status", "Show the cluster's health, copies and drains",
              [&arguments] { return run_client_command(show_status, arguments); });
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

void add_libvirt_hook_command(CLI::App& app, Arguments& arguments) {
  LibvirtHookArguments& hook = arguments.libvirt_hook;
  CLI::App& command =
      add_command(app, arguments, "libvirt-hook",
                  "Attach, migrate or detach a domain's volumes; libvirt runs it",
                  [&] { return run_libvirt_hook(arguments.get_directory_or_default(), hook); });
  command.add_option("OPERATION", hook.operation, "The hook's operation; the XML is on stdin")
      ->type_name("")
      ->check(CLI::IsMember({"migrate", "prepare", "started", "release"}))
      ->required();
  command
      .add_option("--link-directory", hook.link_directory,
                  "Where the disks' socket paths start (default " + hook.link_directory + ")")
      ->type_name("DIR");
}

void add_dev_options(CLI::App& command, DevOptions& options) {
  add_parsed_option(command, "--nodes", "N", options.node_count, parse_count,
                    "Number of hosts, at least 3; required for a new cluster");
  add_parsed_option(command, "--devices", "N", options.device_count, parse_count,
                    "Number of devices in each host (default 1)");
  add_parsed_option(command, "--capacity", "SIZE", options.capacity_bytes, parse_size,
                    "Each device's capacity, allocated on use (default 64GiB)");
  command.add_flag("--preallocate", options.is_preallocated,
                   "Write out each host's whole capacity, as on a production host");
  add_parsed_option(command, "--copy-rate", "SIZE", options.copy_bytes_per_second, parse_size,
                    "A fixed rate for each host's background copies, per second");
  add_parsed_option(command, "--replacement-delay", "SECONDS", options.replacement_delay,
                    parse_seconds,
                    "Replace the replicas of a host that is down this long (default 5)");
  add_parsed_option(command, "--scrub-period", "SECONDS", options.scrub_period, parse_seconds,
                    "Verify each host's stored data once per period");
}

void add_dev_commands(CLI::App& app, Arguments& arguments) {
  CLI::App& group =
      *app.add_subcommand("dev", "Run a cluster of local processes, and inject faults");
  const auto add_dev_command = [&](const char* name, auto run, const char* description) -> auto& {
    return add_command(group, arguments, name, description, [&arguments, run]() -> CommandResult {
      REMORA_ASSIGN_OR_RETURN(const fs::path directory, arguments.get_required_directory());
      return run(directory, arguments.dev);
    });
  };
  const auto add_process_command = [&](const char* name, auto run, const char* description) {
    add_dev_command(name, run, description)
        .add_option("NAME", arguments.dev.names, "host0, host1, ..., placement or etcd")
        ->type_name("")
        ->required();
  };

  add_dev_options(add_dev_command("up", start_cluster,
                                  "Start a new or stopped cluster, and wait until it is ready"),
                  arguments.dev.options);
  add_dev_command("down", stop_cluster, "Stop every process, and keep the data");
  add_dev_command("status", show_cluster, "List the processes");
  add_process_command("kill", kill_processes, "Send SIGKILL, and wait for the exit");
  add_process_command("pause", pause_processes, "Send SIGSTOP");
  add_process_command("resume", resume_processes, "Send SIGCONT");
  add_process_command("restart", restart_processes,
                      "Stop a process if it runs, start it, and wait until it is ready");
  add_process_command("wipe", wipe_hosts, "Delete a stopped host's data");

  auto& init = add_dev_command("init", initialize_cluster,
                               "Create certificates and configuration files, and start nothing");
  add_dev_options(init, arguments.dev.options);
  init.add_option("--address", arguments.dev.options.addresses,
                  "A process's listen address; repeat for each that is not on loopback")
      ->type_name("NAME=IP:PORT");
}

void add_daemon_commands(CLI::App& app, Arguments& arguments) {
  const auto add_daemon_command = [&](const char* name, auto run, auto check,
                                      const char* description) {
    CLI::App& command =
        add_command(app, arguments, name, description, [&arguments, run, check]() -> CommandResult {
          REMORA_RETURN_IF_ERROR((arguments.is_check_only ? check : run)(arguments.config_path));
          return Output{.json = Json::object()};
        });
    command.add_option("--config", arguments.config_path, "TOML configuration file")
        ->type_name("FILE")
        ->required();
    command.add_flag("--check", arguments.is_check_only,
                     "Check the configuration and the certificates, and exit");
  };
  add_daemon_command("node", run_node, check_node_config, "Run a host's daemon in the foreground");
  add_daemon_command("placement", run_placement, check_placement_config,
                     "Run the placement service in the foreground");
}

// Commands use the throwing overloads of std::filesystem, whose errors name the path and the cause.
CommandResult run_given_command(const Arguments& arguments) {
  try {
    return arguments.run_command();
  } catch (const fs::filesystem_error& error) {
    return absl::UnknownError(error.what());
  }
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

int print_usage_error(const CLI::App& app, const std::string& cause) {
  print_diagnostic(
      fmt::format("remora: {}\nRun `{} --help` for usage.", cause, find_given_command(app).second));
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
  app.add_option("--cluster", values->cluster_directory, "The cluster's directory")
      ->type_name("DIR")
      ->envname("REMORA_CLUSTER");
  app.add_flag("--json", values->is_json, "Print one JSON value on stdout");
  // Commands inherit these three settings. Fallthrough passes the two options above to `app`.
  app.fallthrough()->require_subcommand(0, 1);
  app.footer(
      "Every command accepts --cluster DIR (default: $REMORA_CLUSTER, or /etc/remora) and --json.");
  app.get_formatter()->column_width(32);
  add_volume_commands(app, *values, values->volume);
  // Defining the other commands would lengthen a migration's pause.
  const bool is_volume_command = argument_count > 1 && std::string_view(arguments[1]) == "volume";
  if (!is_volume_command) {
    add_host_commands(app, *values);
    add_events_command(app, *values);
    add_status_command(app, *values);
    add_dev_commands(app, *values);
    add_setup_commands(app, *values);
    add_metadata_commands(app, *values);
    add_daemon_commands(app, *values);
    add_libvirt_hook_command(app, *values);
  }

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ExtrasError&) {
    return print_usage_error(app, describe_extra_argument(app));
  } catch (const CLI::ParseError& error) {
    return print_usage_error(app, error.what());
  }
  if (!values->run_command) {
    return print_usage_error(app, describe_missing_command(*find_given_command(app).first));
  }
  return Invocation{[values] { return run_given_command(*values); }, values->is_json,
                    is_volume_command};
}

}  // namespace remora::cli
