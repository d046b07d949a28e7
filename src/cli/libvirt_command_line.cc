#include "cli/libvirt_command_line.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

using libvirt::HotPlugArguments;
using libvirt::LibvirtHookArguments;

CommandResult run_hook(const fs::path& cluster_directory, const LibvirtHookArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(std::string xml, libvirt::run_libvirt_hook(cluster_directory, arguments));
  return Output{.json = Json::object(), .text = std::move(xml)};
}

CommandResult add_volume(const fs::path& cluster_directory, const HotPlugArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto sockets,
                          libvirt::add_domain_volume(cluster_directory, arguments));
  return Output{.json = {{"nbd_socket", sockets.nbd_socket},
                         {"vhost_user_socket", sockets.vhost_user_socket}},
                .text = fmt::format("Domain {} can use {} or {}\n", arguments.domain_name,
                                    sockets.vhost_user_socket, sockets.nbd_socket)};
}

CommandResult remove_volume(const fs::path& cluster_directory, const HotPlugArguments& arguments) {
  REMORA_RETURN_IF_ERROR(libvirt::remove_domain_volume(cluster_directory, arguments));
  return Output{.json = Json::object(),
                .text = fmt::format("Domain {} does not have volume {}\n", arguments.domain_name,
                                    arguments.volume)};
}

void add_libvirt_directory_options(CLI::App& command, libvirt::LibvirtDirectories& directories) {
  command
      .add_option(
          "--link-directory", directories.link_directory,
          "Where the disks' socket paths start (default " + directories.link_directory + ")")
      ->type_name("DIR");
  command
      .add_option(
          "--pid-directory", directories.pid_directory,
          "Holds libvirt's pid file of each domain (default " + directories.pid_directory + ")")
      ->type_name("DIR");
}

void add_libvirt_hook_command(CLI::App& app, CommonArguments& common, LibvirtHookArguments& hook) {
  CLI::App& command = add_command(
      app, common, "libvirt-hook", "Attach, migrate or detach a domain's volumes; libvirt runs it",
      [&] { return run_hook(common.get_directory_or_default(), hook); });
  command.add_option("OPERATION", hook.operation, "The hook's operation; the XML is on stdin")
      ->type_name("")
      ->check(CLI::IsMember(
          {"migrate", "restore", "prepare", "started", "release", "record", "resume-releases"}))
      ->required();
  add_libvirt_directory_options(command, hook);
  add_parsed_option(command, "--start-timeout", "SECONDS", hook.start_timeout, parse_seconds,
                    "How long a domain's start waits for the daemon and the cluster (default 90)");
}

void add_domain_commands(CLI::App& app, CommonArguments& common, HotPlugArguments& hot_plug) {
  CLI::App& group = *app.add_subcommand("domain", "Change the volumes of a running libvirt domain");
  const auto add_domain_command = [&](const char* name, auto run, const char* description) {
    CLI::App& command = add_command(group, common, name, description, [&, run] {
      return run(common.get_directory_or_default(), hot_plug);
    });
    command.add_option("DOMAIN", hot_plug.domain_name, "The domain's name")
        ->type_name("")
        ->required();
    add_parsed_option(command, "VOLUME", "", hot_plug.volume, parse_volume_name, "The volume")
        ->required();
    add_libvirt_directory_options(command, hot_plug);
  };
  add_domain_command("add-volume", add_volume,
                     "Attach a volume for a domain, before `virsh attach-device`");
  add_domain_command("remove-volume", remove_volume,
                     "Detach a domain's volume, after `virsh detach-device`");
}

}  // namespace

void add_libvirt_commands(CLI::App& app, CommonArguments& common, LibvirtArguments& arguments) {
  add_libvirt_hook_command(app, common, arguments.hook);
  add_domain_commands(app, common, arguments.hot_plug);
}

}  // namespace remora::cli
