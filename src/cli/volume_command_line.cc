#include "cli/volume_command_line.h"

#include "config/sizes.h"
#include "metadata/labels.h"
#include "metadata/snapshots.h"

namespace remora::cli {
namespace {

absl::StatusOr<uint64_t> parse_iops(const std::string& text) {
  uint64_t iops = 0;
  if (absl::SimpleAtoi(text, &iops)) return iops;
  return absl::InvalidArgumentError("expected a whole number of at least 0, found '" + text + "'");
}

// In the request, zero selects the snapshot's size.
absl::StatusOr<uint64_t> parse_clone_size(const std::string& text) {
  absl::StatusOr<uint64_t> size_bytes = parse_size(text);
  if (!size_bytes.ok() || *size_bytes != 0) return size_bytes;
  return absl::InvalidArgumentError("expected at least the snapshot's size, found '" + text + "'");
}

absl::StatusOr<std::string> parse_name_prefix(const std::string& text) {
  return text.empty() ? text : parse_volume_name(text);
}

CLI::Option* add_label_option(CLI::App& command, const char* name, const char* type_name,
                              std::vector<std::string>& values,
                              absl::Status (*validate)(std::string_view), const char* description) {
  return command.add_option(name, values, description)
      ->type_name(type_name)
      ->allow_extra_args(name[0] != '-')
      ->check(
          [validate](const std::string& text) { return std::string(validate(text).message()); });
}

absl::Status validate_selector(std::string_view text) {
  return text.find('=') == text.npos ? metadata::validate_label_key(text)
                                     : metadata::validate_label(text);
}

void add_limit_options(CLI::App& command, VolumeArguments& volume) {
  add_parsed_option(command, "--iops", "N", volume.iops, parse_iops,
                    "Reads, writes and discards per second; 0 is unlimited");
  add_parsed_option(command, "--bandwidth", "SIZE", volume.bytes_per_second, parse_size,
                    "Bytes read and written per second; 0 is unlimited");
}

CLI::Option* add_zones_option(CLI::App& command, VolumeArguments& volume) {
  return command
      .add_option_function<std::string>(
          "--zones",
          [&volume](const std::string& policy) {
            volume.spreads_over_zones = policy == format_zone_policy(true);
          },
          "follow, the default: all copies follow the VM into its zone. Writes are fast, a move "
          "between zones copies the volume three times, and the volume is lost with its zone. "
          "spread: the copies stay in different zones. With three zones the volume survives the "
          "loss of one, and every write waits for the others")
      ->transform(
          CLI::IsMember({format_zone_policy(false), format_zone_policy(true)}, CLI::ignore_case));
}

void add_list_command(CLI::App& group, CommonArguments& common, VolumeFilter& filter) {
  CLI::App& list = add_command(group, common, "list", "List the volumes that match every filter",
                               [&] { return run_client_command(list_volumes, common, filter); });
  add_parsed_option(list, "--prefix", "TEXT", filter.name_prefix, parse_name_prefix,
                    "The name starts with this");
  add_parsed_option(list, "--owner", "HOST", filter.owner, parse_host_name,
                    "Attached to this host");
  add_parsed_option(list, "--member", "HOST", filter.member_host, parse_host_name,
                    "Has a copy or its spare on this host");
  list.add_option("--state", filter.state, "Is in this state")
      ->check(CLI::IsMember(list_state_names()));
  list.add_flag("--degraded", filter.is_degraded, "Has fewer than three online copies");
  add_listing_options(list, filter.label_selectors, filter.shows_allocated_bytes);
}

void add_format_option(CLI::App& command, std::string& format) {
  command.add_option("--format", format, "Default: qcow2 for FILE.qcow2, otherwise raw")
      ->check(CLI::IsMember({"raw", "qcow2"}));
}

void add_image_commands(CLI::App& group, CommonArguments& common, ImageArguments& image) {
  const auto add_image_command = [&](const char* name, auto run, const char* description) -> auto& {
    CLI::App& command = add_command(group, common, name, description,
                                    [&, run] { return run_client_command(run, common, image); });
    add_parsed_option(command, "NAME", "", image.name, parse_volume_name, "The volume")->required();
    command.add_option("FILE", image.path, "The image")->type_name("")->required();
    add_parsed_option(command, "--host", "HOST", image.host, parse_host_name,
                      "The host on whose machine this command runs")
        ->required();
    add_format_option(command, image.format);
    command.add_flag("--allow-modified", image.allows_modified_export,
                     "Do not verify an export that QEMU has opened for writing");
    return command;
  };
  add_image_command("import", import_volume, "Create a volume from a raw or qcow2 image");
  add_image_command("restore", restore_volume,
                    "Create or overwrite a volume from a full or incremental export")
      .add_flag("--overwrite", image.may_overwrite, "Replace the content of a detached volume");
}

void add_export_command(CLI::App& group, CommonArguments& common, ExportArguments& arguments) {
  CLI::App& command = add_command(
      group, common, "export", "Copy volumes to images as of one instant, also while in use", [&] {
        return run_client_command(export_volumes, common, common.get_directory_or_default(),
                                  arguments);
      });
  command
      .add_option("NAME_AND_FILE", arguments.names_and_paths,
                  "A volume and its image, for each of a VM's disks")
      ->type_name("")
      ->required();
  command
      .add_option("--base", arguments.base_paths,
                  "An earlier export: its volume's image becomes a qcow2 overlay of it. Repeatable")
      ->type_name("FILE")
      ->allow_extra_args(false);
  add_format_option(command, arguments.format);
  command.add_flag("--overwrite", arguments.may_overwrite,
                   "Replace FILE once the new image is complete");
  add_parsed_option(command, "--host", "HOST", arguments.host, parse_host_name,
                    "Attach a single detached volume to this machine's host for a full export");
}

void add_salvage_command(CLI::App& group, CommonArguments& common, SalvageArguments& salvage) {
  CLI::App& command = add_command(
      group, common, "salvage", "Copy what remains of a volume that has lost too many members",
      [&] { return run_client_command(salvage_volume, common, salvage); });
  add_parsed_option(command, "NAME", "", salvage.name, parse_volume_name,
                    "The damaged volume, which stays unchanged")
      ->required();
  CLI::Option* target = add_parsed_option(command, "--to", "NAME", salvage.target_name,
                                          parse_volume_name, "The volume to create");
  CLI::Option* host = add_parsed_option(command, "--host", "HOST", salvage.host, parse_host_name,
                                        "The host on whose machine this command runs");
  target->needs(host->needs(target));
  command.add_option("--output", salvage.output_path, "The sparse raw image to create")
      ->type_name("FILE")
      ->excludes(target);
  command.add_flag("--dry-run", salvage.is_dry_run, "Read and report, but create nothing");
  CLI::Option* snapshot =
      add_parsed_option(command, "--snapshot", "NAME", salvage.snapshot_name, parse_snapshot_suffix,
                        "Copy this snapshot of the volume");
  CLI::Option* lost_writes =
      command.add_flag("--lost-writes", salvage.reads_lost_writes,
                       "Read only the replicas with writes that the volume lacks");
  snapshot->excludes(lost_writes);
}

// Adds the subcommands whose arguments are VolumeArguments.
struct VolumeCommandGroup {
  CLI::App& add_volume_command(const char* name, auto run, const char* description) const {
    CLI::App& command =
        add_command(group, common, name, description, [&common = common, &volume = volume, run] {
          return run_client_command(run, common, volume);
        });
    add_parsed_option(command, "NAME", "", volume.name, parse_volume_name, "The volume")
        ->required();
    return command;
  }
  CLI::Option* add_host_option(CLI::App& command, const char* name, const char* description) const {
    return add_parsed_option(command, name, "HOST", volume.host, parse_host_name, description);
  }

  CLI::App& group;
  CommonArguments& common;
  VolumeArguments& volume;
};

void add_attachment_commands(const VolumeCommandGroup& commands) {
  VolumeArguments& volume = commands.volume;
  auto& attach = commands.add_volume_command("attach", attach_volume,
                                             "Make a host the owner, and print the NBD URI");
  commands.add_host_option(attach, "--host", "The new owner")->required();
  attach.add_flag("--force", volume.is_forced, "Fence the owner if it is another host");

  auto& detach = commands.add_volume_command("detach", detach_volume, "End the attachment");
  commands.add_host_option(detach, "--host", "Leave the attachment of any other host alone");
  detach.add_flag("--force", volume.is_forced,
                  "Fence an owner that does not answer, or a running libvirt domain");

  auto& prepare = commands.add_volume_command(
      "prepare-migration", prepare_migration,
      "Start copying to a host; the first write on its NBD URI completes the switchover");
  commands.add_host_option(prepare, "--to", "The destination")->required();

  auto& migrate = commands.add_volume_command(
      "migrate", migrate_volume, "Complete the switchover, with or without preparation");
  commands.add_host_option(migrate, "--to", "The destination")->required();
  migrate.add_flag("--force", volume.is_forced, "Take the volume from a running libvirt domain");

  commands.add_volume_command(
      "abort-migration", abort_migration,
      "Return the volume to the source, unless the destination has written");
}

}  // namespace

void add_listing_options(CLI::App& command, std::vector<std::string>& label_selectors,
                         bool& shows_allocated_bytes) {
  add_label_option(command, "--label", "KEY[=VALUE]", label_selectors, validate_selector,
                   "Has this label. Repeatable");
  command.add_flag("--allocated", shows_allocated_bytes,
                   "Show the allocated bytes, which queries each listed volume's hosts");
}

void add_volume_commands(CLI::App& app, CommonArguments& common,
                         VolumeCommandArguments& arguments) {
  CLI::App& group = *app.add_subcommand("volume", "Create, attach, migrate and inspect volumes");
  VolumeArguments& volume = arguments.volume;
  const VolumeCommandGroup commands{group, common, volume};

  auto& create = commands.add_volume_command("create", create_volume,
                                             "Create a thin volume that reads as zeros");
  add_parsed_option(create, "--size", "SIZE", volume.size_bytes, parse_size,
                    "Such as 512MiB, 2G or plain bytes")
      ->required();

  CLI::App& clone = add_command(group, common, "clone",
                                "Create a volume with a snapshot's content, without copying it",
                                [&] { return run_client_command(create_volume, common, volume); });
  add_parsed_option(clone, "SNAPSHOT", "", volume.parent, metadata::parse_snapshot_name,
                    "VOLUME@NAME")
      ->required();
  add_parsed_option(clone, "NAME", "", volume.name, parse_volume_name, "The volume to create")
      ->required();
  add_parsed_option(clone, "--size", "SIZE", volume.size_bytes, parse_clone_size,
                    "At least the snapshot's size, which is the default");
  for (CLI::App* command : {&create, &clone}) {
    commands.add_host_option(*command, "--host", "Place one copy on this host");
    add_label_option(*command, "--label", "KEY=VALUE", volume.labels, metadata::validate_label,
                     "Set this label. Repeatable");
    add_limit_options(*command, volume);
    add_zones_option(*command, volume);
  }
  commands.add_volume_command("flatten", flatten_volume,
                              "Copy the parent's blocks into a clone, also while in use");
  add_list_command(group, common, arguments.filter);

  auto& resize =
      commands.add_volume_command("resize", resize_volume, "Grow a volume, also while in use");
  add_parsed_option(resize, "--size", "SIZE", volume.size_bytes, parse_size, "The new size")
      ->required();
  add_limit_options(
      commands.add_volume_command("limit", limit_volume, "Change the IOPS or bandwidth limit"),
      volume);
  add_zones_option(
      commands.add_volume_command("place", place_volume, "Choose the zones of the copies"), volume)
      ->required();
  auto& label = commands.add_volume_command("label", label_volume, "Set or remove labels");
  add_label_option(label, "LABEL", "KEY=VALUE", volume.labels, metadata::validate_label,
                   "The labels to set");
  add_label_option(label, "--remove", "KEY", volume.removed_label_keys,
                   metadata::validate_label_key, "Remove this label. Repeatable");
  label.parse_complete_callback([&volume] {
    if (volume.labels.empty() && volume.removed_label_keys.empty())
      throw CLI::ValidationError("expected KEY=VALUE, --remove KEY or both");
  });
  add_image_commands(group, common, arguments.image);
  add_export_command(group, common, arguments.exports);
  CLI::App& merge = add_command(group, common, "merge-export",
                                "Make an incremental export independent of its bases",
                                [&] { return merge_export(arguments.image.path); });
  add_parsed_option(merge, "FILE", "", arguments.image.path, parse_path, "The export to rewrite")
      ->required();
  add_salvage_command(group, common, arguments.salvage);

  add_attachment_commands(commands);
  commands
      .add_volume_command("delete", delete_volume, "Delete a detached volume and free its space")
      .add_flag("--force", volume.is_forced, "Also if it is attached, unless an owner serves it");
  commands.add_volume_command("show", show_volume, "Show the owner, the locality and the copies");
  commands.add_volume_command("verify", verify_volume,
                              "Read and compare the stored copies; fail if they differ");
}

}  // namespace remora::cli
