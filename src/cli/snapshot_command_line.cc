#include "cli/snapshot_command_line.h"

#include "metadata/snapshots.h"

namespace remora::cli {

void add_snapshot_commands(CLI::App& app, CommonArguments& common, SnapshotArguments& arguments) {
  CLI::App& snapshot_group =
      *app.add_subcommand("snapshot", "Create, list, attach and delete snapshots");
  const auto add_client_command = [&](CLI::App& group, const char* name, auto run,
                                      const char* description) -> auto& {
    return add_command(group, common, name, description,
                       [&, run] { return run_client_command(run, common, arguments); });
  };
  const auto add_named_command = [&](CLI::App& group, const char* name, auto run,
                                     const char* description) -> auto& {
    CLI::App& command = add_client_command(group, name, run, description);
    add_parsed_option(command, "SNAPSHOT", "", arguments.snapshot, metadata::parse_snapshot_name,
                      "As VOLUME@NAME")
        ->required();
    return command;
  };
  const auto add_host_option = [&](CLI::App& command) {
    add_parsed_option(command, "--host", "HOST", arguments.host, parse_host_name,
                      "The host that serves it")
        ->required();
  };

  add_client_command(snapshot_group, "create", create_snapshots,
                     "Take snapshots of volumes at one instant, also while in use")
      .add_option("SNAPSHOT", arguments.names, "VOLUME@NAME, for each of a VM's disks")
      ->type_name("")
      ->required();
  add_parsed_option(
      add_client_command(snapshot_group, "list", list_snapshots, "List snapshots, oldest first"),
      "VOLUME", "", arguments.volume, parse_volume_name, "Default: all volumes");
  add_named_command(snapshot_group, "delete", delete_snapshot,
                    "Delete a snapshot, and free its space in the background");
  add_host_option(add_named_command(snapshot_group, "attach", attach_snapshot,
                                    "Serve a snapshot read-only, and print the NBD URI"));
  add_host_option(add_named_command(snapshot_group, "detach", detach_snapshot,
                                    "Stop serving a snapshot on a host"));
  add_named_command(*app.get_subcommand("volume"), "rollback", roll_back_volume,
                    "Return a detached volume to a snapshot's content, and keep its snapshots");
}

}  // namespace remora::cli
