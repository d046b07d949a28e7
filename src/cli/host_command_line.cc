#include "cli/host_command_line.h"

#include "cli/client/maintenance_commands.h"
#include "cli/client/patch_command.h"
#include "config/sizes.h"
#include "setup/revocation_commands.h"

namespace remora::cli {
namespace {

absl::StatusOr<int> parse_positive_count(const std::string& text) {
  REMORA_ASSIGN_OR_RETURN(const int count, parse_count(text));
  if (count > 0) return count;
  return absl::InvalidArgumentError("expected at least 1, found '" + text + "'");
}

// For a command that the client composes of calls which lower roles may make too.
absl::Status check_administrator_role(const PlacementClient& client, const char* command) {
  REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity,
                          read_certificate_identity(client.get_config().tls.certificate_path));
  if (identity.role == PeerRole::kAdministrator) return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format(R"(certificate "{}" has role {}, but "{}" needs role administrator)",
                  identity.name, get_role_name(identity.role), command));
}

CommandResult fence_as_administrator(PlacementClient& client, const HostArguments& host) {
  REMORA_RETURN_IF_ERROR(check_administrator_role(client, "host fence"));
  return fence_host(client, host);
}

CommandResult patch_as_administrator(PlacementClient& client, const HostArguments& host,
                                     const std::filesystem::path& cluster_directory) {
  if (!host.is_dry_run) REMORA_RETURN_IF_ERROR(check_administrator_role(client, "host patch"));
  return patch_hosts(client, host, cluster_directory);
}

// The host keeps its credentials until its replicas are replaced, since they may be needed for
// that.
CommandResult remove_and_revoke_host(const CommonArguments& common, const HostArguments& host) {
  const std::filesystem::path directory = common.get_directory_or_default();
  if (const absl::Status status = setup::AuthorityDirectory::open(directory).status();
      !status.ok()) {
    return absl::Status(
        status.code(),
        fmt::format("cannot revoke the credentials of '{}', which --keep-credentials skips: {}",
                    host.name, std::string(status.message())));
  }
  REMORA_ASSIGN_OR_RETURN(Output output, run_client_command(remove_host, common, host));
  if (!output.status.ok()) return output;
  REMORA_ASSIGN_OR_RETURN(const Output revocation,
                          setup::revoke_certificates(directory, {.names = {host.name}}));
  output.json.update(revocation.json);
  output.text += revocation.text;
  output.status = revocation.status;
  return output;
}

CLI::Option* add_outage_flag(CLI::App& command, HostArguments& host) {
  return command.add_flag("--allow-control-plane-outage", host.allows_control_plane_outage,
                          "Even if etcd would lose its quorum, or no placement instance remain");
}

// The first result is the list of hosts.
std::vector<CLI::Option*> add_plan_options(CLI::App& command, HostArguments& host,
                                           const char* hosts_description) {
  return {command.add_option("HOST", host.planned_hosts, hosts_description)->type_name(""),
          add_parsed_option(command, "--batch-size", "N", host.max_batch_size, parse_positive_count,
                            "At most this many hosts in a batch (default: the largest domain's)"),
          add_parsed_option(command, "--max-volumes-per-host", "N", host.max_volumes_per_host,
                            parse_positive_count,
                            "Attached volumes on a destination (default: 25% above the mean)"),
          command.add_flag("--drain", host.drains_hosts,
                           "Each host is drained first, and its VMs do not return")};
}

void add_patch_command(CLI::App& group, CommonArguments& common, HostArguments& host) {
  CLI::App& patch = add_command(group, common, "patch",
                                "Move VMs and reboot hosts in batches, through a hook", [&] {
                                  return run_client_command(patch_as_administrator, common, host,
                                                            common.get_directory_or_default());
                                });
  const std::vector<CLI::Option*> plan_options =
      add_plan_options(patch, host, "The hosts to patch");
  CLI::Option* resume =
      patch.add_flag("--resume", host.resumes_cycle, "Continue the unfinished cycle");
  for (CLI::Option* option : plan_options) option->excludes(resume);
  patch.add_flag("--all", host.patches_all_hosts, "Patch every host")
      ->excludes(plan_options.front(), resume);
  patch.add_option("--skip", host.skipped_hosts, "Leave these hosts as they are")
      ->type_name("HOST")
      ->needs(resume);
  patch
      .add_option("--hook", host.hook,
                  "Runs as `COMMAND migrate HOST VOLUME=DESTINATION...` and `COMMAND patch HOST`")
      ->type_name("COMMAND");
  patch.add_flag("--dry-run", host.is_dry_run, "Print the batches and moves, and change nothing");
  patch
      .add_option("--state", host.state_path,
                  "The cycle's progress (default: patch-state.json in the cluster directory)")
      ->type_name("FILE");
  add_parsed_option(patch, "--timeout", "SECONDS", host.timeout, parse_seconds,
                    "Fail if one drain, grant or catch-up takes longer");
  add_outage_flag(patch, host);
}

CLI::App& add_remove_command(CLI::App& group, CommonArguments& common, const HostArguments& host) {
  const auto keeps_credentials = std::make_shared<bool>();
  auto& remove = add_command(
      group, common, "remove", "Replace a host's replicas, retire it and revoke its credentials",
      [&, keeps_credentials] {
        return *keeps_credentials ? run_client_command(remove_host, common, host)
                                  : remove_and_revoke_host(common, host);
      });
  remove.add_flag("--keep-credentials", *keeps_credentials,
                  "Leave them valid, until `cluster revoke HOST`");
  return remove;
}

}  // namespace

void add_copy_commands(CLI::App& app, CommonArguments& common, CopyArguments& copies) {
  CLI::App& group = *app.add_subcommand("copies", "Limit or pause copying in the whole cluster");
  const auto add_copy_command = [&](const char* name, std::optional<bool> is_paused,
                                    const char* description) -> auto& {
    return add_command(group, common, name, description, [&, is_paused] {
      copies.is_paused = is_paused;
      return run_client_command(limit_copies, common, copies);
    });
  };
  add_copy_command("pause", true, "Stop all copies but repairs");
  add_copy_command("resume", false, "End the pause");
  CLI::App& limit = add_copy_command("limit", std::nullopt, "Bound the rate of all copies");
  add_parsed_option(limit, "--host-rate", "SIZE", copies.host_bytes_per_second, parse_size,
                    "Bytes per second into each host; 0 is unlimited");
  add_parsed_option(limit, "--domain-rate", "SIZE", copies.domain_bytes_per_second, parse_size,
                    "Bytes per second into each domain; 0 is unlimited");
}

void add_host_commands(CLI::App& app, CommonArguments& common, HostArguments& host) {
  CLI::App& group = *app.add_subcommand("host", "List, drain, maintain and remove hosts");
  const auto add_host_command = [&](const char* name, auto run, const char* description) -> auto& {
    return add_command(group, common, name, description,
                       [&, run] { return run_client_command(run, common, host); });
  };
  const auto add_name_option = [&](CLI::App& command, const char* description) {
    return add_parsed_option(command, "HOST", "", host.name, parse_host_name, description);
  };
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
                    "Replace the host's replicas if it is down this long (default 3600, or a "
                    "longer replacement delay)")
      ->excludes(end);
  maintenance
      .add_flag("--allow-attached", host.allows_attached_volumes,
                "Do not wait for guests to leave, because only the daemon restarts")
      ->excludes(end);
  add_outage_flag(maintenance, host)->excludes(end);
  add_timeout_option(maintenance);

  auto& plan = add_host_command("plan", plan_maintenance,
                                "Propose batches of hosts, and a destination for each volume");
  add_plan_options(plan, host, "The hosts to patch (default: all)");
  add_patch_command(group, common, host);

  auto& remove = add_remove_command(group, common, host);
  add_name_option(remove, "The host")->required();
  add_timeout_option(remove);

  auto& fence = add_host_command(
      "fence", fence_as_administrator,
      "Detach all volumes of a host that is down, so that their VMs can start elsewhere");
  add_name_option(fence, "The host")->required();
  fence.add_flag("--force", host.fences_running_host,
                 "Even if the host is up; its guests lose their disks");

  const auto add_store_options = [&](CLI::App& command, const char* force_description) {
    add_name_option(command, "The host, whose daemon must be running")->required();
    command.add_option("STORE", host.store, "Its path or id, as in `host list HOST`")
        ->type_name("")
        ->required();
    command.add_flag("--force", host.accepts_data_loss, force_description);
  };
  add_store_options(add_host_command("discard-store", discard_store,
                                     "Declare a store that is out of service lost, and erase it"),
                    "Even if other hosts cannot prove that they have every acknowledged write");
  add_store_options(add_host_command("readmit-store", readmit_store,
                                     "Return an intact store that was declared lost to service"),
                    "Even if it was rolled back, and lacks acknowledged writes");
}

}  // namespace remora::cli
