#include "cli/snapshot_command_line.h"

#include "cli/client/stream_commands.h"
#include "metadata/snapshots.h"

namespace remora::cli {

void add_snapshot_commands(CLI::App& app, CommonArguments& common, SnapshotArguments& arguments) {
  CLI::App& snapshot_group =
      *app.add_subcommand("snapshot", "Create, attach, send and delete snapshots");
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
      ->check([](const std::string& text) {
        return std::string(metadata::parse_snapshot_name(text).status().message());
      })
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
  CLI::App& send = add_named_command(snapshot_group, "send", send_snapshot,
                                     "Write a snapshot, or its changes, to stdout");
  add_parsed_option(send, "--since", "NAME", arguments.base_name, parse_snapshot_suffix,
                    "Send only the changes since this snapshot of the same volume");
  send.callback([&] {
    if (common.is_json) throw CLI::ValidationError("--json", "stdout is for the stream");
    common.run_command = [&] { return run_client_command(send_snapshot, common, arguments); };
  });
  CLI::App& receive = add_client_command(snapshot_group, "receive", receive_snapshot,
                                         "Read the output of `snapshot send` from stdin");
  add_parsed_option(receive, "VOLUME", "", arguments.volume, parse_volume_name,
                    "A new volume, or one that has the stream's base")
      ->required();
  add_host_option(receive);
  add_named_command(*app.get_subcommand("volume"), "rollback", roll_back_volume,
                    "Return a detached volume to a snapshot's content, and keep its snapshots");
}

}  // namespace remora::cli
