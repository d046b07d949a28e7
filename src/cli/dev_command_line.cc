#include "cli/dev_command_line.h"

#include "config/sizes.h"

namespace remora::cli {
namespace {

void add_dev_options(CLI::App& command, dev::DevOptions& options) {
  add_parsed_option(command, "--nodes", "N", options.node_count, parse_count,
                    "Number of hosts, at least 3; required for a new cluster");
  add_parsed_option(command, "--devices", "N", options.device_count, parse_count,
                    "Number of devices in each host (default 1)");
  add_parsed_option(command, "--io-threads", "N", options.io_thread_count, parse_count,
                    "Number of I/O threads in each host (default: its share of the cores)");
  add_parsed_option(command, "--zones", "N", options.zone_count, parse_count,
                    "Divide the hosts evenly into zone0 and so on");
  add_parsed_option(command, "--reserved-cores", "LIST", options.reserved_cores, parse_cores,
                    "Cores such as 0-14, divided evenly between the hosts' I/O threads");
  add_parsed_option(command, "--capacity", "SIZE", options.capacity_bytes, parse_size,
                    "Each device's capacity, allocated on use (default 64GiB)");
  command.add_flag("--preallocate", options.is_preallocated,
                   "Write out each host's whole capacity, as on a production host");
  add_parsed_option(command, "--copy-rate", "SIZE", options.copy_bytes_per_second, parse_size,
                    "A fixed rate for each host's background copies, per second");
  add_parsed_option(command, "--replacement-delay", "SECONDS", options.replacement_delay,
                    parse_seconds,
                    "Replace the replicas of a host that is down this long (default 5)");
  add_parsed_option(
      command, "--max-overcommit", "RATIO", options.max_overcommit, parse_ratio,
      "Limits full volumes and snapshots, relative to the capacity (default unlimited)");
  add_parsed_option(command, "--scrub-period", "SECONDS", options.scrub_period, parse_seconds,
                    "Verify each host's stored data once per period");
}

}  // namespace

void add_dev_commands(CLI::App& app, CommonArguments& common, dev::DevArguments& dev) {
  CLI::App& group =
      *app.add_subcommand("dev", "Run a cluster of local processes, and inject faults");
  const auto add_dev_command = [&](const char* name, auto run, const char* description) -> auto& {
    return add_command(group, common, name, description, [&, run]() -> CommandResult {
      REMORA_ASSIGN_OR_RETURN(const auto directory, common.get_required_directory());
      return run(directory, dev);
    });
  };
  const auto add_process_command = [&](const char* name, auto run, const char* description) {
    add_dev_command(name, run, description)
        .add_option("NAME", dev.names, "host0, host1, ..., placement or etcd")
        ->type_name("")
        ->required();
  };

  add_dev_options(add_dev_command("up", dev::start_cluster,
                                  "Start a new or stopped cluster, and wait until it is ready"),
                  dev.options);
  add_dev_command("down", dev::stop_cluster, "Stop every process, and keep the data");
  add_dev_command("status", dev::show_cluster, "List the processes");
  add_process_command("kill", dev::kill_processes, "Send SIGKILL, and wait for the exit");
  add_process_command("pause", dev::pause_processes, "Send SIGSTOP");
  add_process_command("resume", dev::resume_processes, "Send SIGCONT");
  add_process_command("restart", dev::restart_processes,
                      "Stop a process if it runs, start it, and wait until it is ready");
  add_process_command("wipe", dev::wipe_hosts, "Delete a stopped host's data");

  auto& init = add_dev_command("init", dev::initialize_cluster,
                               "Create certificates and configuration files, and start nothing");
  add_dev_options(init, dev.options);
  init.add_option("--address", dev.options.addresses,
                  "A process's listen address; repeat for each that is not on loopback")
      ->type_name("NAME=IP:PORT");
}

}  // namespace remora::cli
