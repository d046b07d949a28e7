#include "cli/setup_command_line.h"

#include <absl/strings/numbers.h>

#include <memory>

#include "base/status_macros.h"
#include "config/addresses.h"
#include "config/daemon_config.h"
#include "config/sizes.h"
#include "metadata/domain_names.h"
#include "setup/cluster_commands.h"
#include "setup/install_command.h"
#include "setup/join_commands.h"
#include "setup/revocation_commands.h"
#include "setup/rotation_commands.h"

namespace remora::cli {
namespace {

// Converts a function that returns an absl::Status.
template <class Function>
CLI::Validator make_validator(Function validate) {
  return {[validate](const std::string& text) { return std::string(validate(text).message()); },
          ""};
}

absl::StatusOr<std::chrono::seconds> parse_validity(const std::string& text) {
  using Days = std::chrono::duration<double, std::chrono::days::period>;
  double day_count = 0;
  // A NaN fails the first comparison.
  if (absl::SimpleAtod(text, &day_count) && day_count > 0 &&
      Days(day_count) <= kDefaultCertificateValidity) {
    return std::chrono::ceil<std::chrono::seconds>(Days(day_count));
  }
  return absl::InvalidArgumentError("expected a number of days above 0 and up to 3653, found '" +
                                    text + "'");
}

absl::StatusOr<PeerRole> parse_client_role(const std::string& text) {
  const PeerRole role = parse_role_name(text);
  if (role != PeerRole::kNone && role != PeerRole::kHost) return role;
  return absl::InvalidArgumentError(
      "expected administrator, volume-manager, hypervisor or read-only, found '" + text + "'");
}

// Returns the option for the certificate, which requires that for the key.
CLI::Option* add_etcd_certificate_options(CLI::App& command, TlsFiles& tls,
                                          const char* description) {
  CLI::Option* certificate =
      command.add_option("--etcd-certificate", tls.certificate_path, description)
          ->type_name("FILE");
  CLI::Option* key =
      command.add_option("--etcd-key", tls.key_path, "The key of --etcd-certificate")
          ->type_name("FILE");
  key->needs(certificate);
  return certificate->needs(key);
}

void add_init_options(CLI::App& command, ClusterConfig& config) {
  command
      .add_option("--placement", config.placement_endpoints,
                  "The placement service's instances, separated by commas")
      ->type_name("IP:PORT")
      ->delimiter(',')
      ->check(make_validator(validate_endpoint))
      ->required();
  command.add_option("--etcd", config.etcd_endpoints, "etcd's members, separated by commas")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->check(make_validator(validate_etcd_endpoint))
      ->required();
  CLI::Option* authority =
      command
          .add_option("--etcd-ca", config.etcd_tls.ca_path,
                      "Use an existing etcd, whose servers this authority certifies")
          ->type_name("FILE");
  add_etcd_certificate_options(command, config.etcd_tls,
                               "Of a user of that etcd who may add users and roles")
      ->needs(authority);
}

// Returns a function that adds a command which runs in the administrator's directory.
auto make_cluster_command_adder(CommonArguments& common,
                                const std::shared_ptr<setup::ClusterArguments>& arguments) {
  return [&common, arguments](CLI::App& group, const char* name, auto run,
                              const char* description) -> auto& {
    return add_command(
        group, common, name, description, [&common, arguments, run]() -> CommandResult {
          REMORA_ASSIGN_OR_RETURN(const auto directory, common.get_required_directory());
          return run(directory, *arguments);
        });
  };
}

void add_validity_option(CLI::App& command, setup::ClusterArguments& arguments) {
  add_parsed_option(command, "--days", "N", arguments.validity, parse_validity,
                    "The certificates' validity (default: as before, or 3653 for a new name)");
}

void add_output_option(CLI::App& command, setup::ClusterArguments& arguments) {
  command.add_option("--output", arguments.output_directory, "An absent or empty directory")
      ->type_name("DIR")
      ->required();
}

void add_certificate_commands(CLI::App& group, CommonArguments& common) {
  const auto arguments = std::make_shared<setup::ClusterArguments>();
  const auto add_cluster_command = make_cluster_command_adder(common, arguments);
  add_command(group, common, "certificates",
              "List the certificates in the cluster directory, with their expiry",
              [&common] { return setup::list_certificates(common.get_directory_or_default()); });
  auto& renew = add_cluster_command(group, "renew", setup::renew_certificates,
                                    "Give certificates new keys and a new expiry");
  renew.add_option("NAME", arguments->names, "Certificates (default: all)")->type_name("");
  add_validity_option(renew, *arguments);
  auto& export_command = add_cluster_command(group, "export", setup::export_credentials,
                                             "Write the newest credentials for `cluster install`");
  export_command.add_option("NAME", arguments->names, "The certificates of one machine or client")
      ->type_name("")
      ->required();
  add_output_option(export_command, *arguments);
  auto& install = add_command(
      group, common, "install", "Update the credentials of this machine or client",
      [&common, arguments] {
        return setup::install_credentials(common.get_directory_or_default(), *arguments);
      });
  install
      .add_option("CREDENTIALS", arguments->credentials_directory, "The output of `cluster export`")
      ->type_name("")
      ->required();
  install.add_flag("--force", arguments->is_forced, "Even if that skips a step of a rotation");
  auto& revoke = add_cluster_command(group, "revoke", setup::revoke_certificates,
                                     "Make every daemon refuse the certificates of a name");
  revoke.add_option("NAME", arguments->names, "Certificates (default with --superseded: all)")
      ->type_name("");
  revoke.add_flag("--superseded", arguments->keeps_newest, "Keep each name's newest certificate");
  revoke.add_flag("--force", arguments->is_forced,
                  "Even if a daemon may still use a superseded one, or etcd accept a revoked one");
  CLI::App& rotate = *group.add_subcommand("rotate-authority",
                                           "Replace the certificate authority, in three steps");
  add_cluster_command(rotate, "prepare", setup::prepare_rotation,
                      "Create a new authority, and trust both");
  auto& switch_step = add_cluster_command(rotate, "switch", setup::switch_authority,
                                          "Renew every certificate under the new authority");
  auto& finish_step = add_cluster_command(rotate, "finish", setup::finish_rotation,
                                          "Stop trusting the previous authority");
  for (CLI::App* step : {&switch_step, &finish_step}) {
    step->add_flag("--force", arguments->is_forced, "Even if a daemon that may run is unreachable");
  }
}

void add_cluster_commands(CLI::App& app, CommonArguments& common) {
  const auto arguments = std::make_shared<setup::ClusterArguments>();
  const auto add_cluster_command = make_cluster_command_adder(common, arguments);
  CLI::App& group = *app.add_subcommand("cluster", "Create a cluster and manage its certificates");
  add_init_options(add_cluster_command(group, "init", setup::create_cluster,
                                       "Create the certificate authority and an administrator"),
                   arguments->config);

  CLI::App& issue =
      *group.add_subcommand("issue", "Write the credentials of a machine or a client");
  const auto add_issue_command = [&](const char* name, auto run, const char* description) -> auto& {
    CLI::App& command = add_cluster_command(issue, name, run, description);
    add_output_option(command, *arguments);
    add_validity_option(command, *arguments);
    return command;
  };
  const auto add_name_option = [&](CLI::App& command, const char* description) {
    command.add_option("NAME", arguments->name, description)
        ->type_name("")
        ->check(make_validator(setup::validate_certificate_name))
        ->required();
  };
  add_issue_command("etcd", setup::issue_etcd, "Write the credentials for `join etcd`");
  add_issue_command("placement", setup::issue_placement,
                    "Write the credentials for `join placement`");
  add_name_option(
      add_issue_command("host", setup::issue_host, "Write the credentials for `join host`"),
      "The host");
  auto& client =
      add_issue_command("client", setup::issue_client, "Write a cluster directory for a client");
  add_name_option(client, "The person or program");
  add_parsed_option(client, "--role", "ROLE", arguments->role, parse_client_role,
                    "administrator, volume-manager, hypervisor or read-only")
      ->required();

  add_certificate_commands(group, common);
  add_cluster_command(group, "grant-etcd-access", setup::restore_etcd_access,
                      "Restore the etcd users and the revocations, as in a new etcd");
}

void add_daemon_options(CLI::App& command, setup::JoinArguments& arguments) {
  command
      .add_option("--http-address", arguments.http_address,
                  "Serves metrics without authentication (default: on loopback)")
      ->type_name("IP:PORT")
      ->check(make_validator(validate_bind_address));
  add_etcd_certificate_options(command, arguments.etcd_tls,
                               "This daemon's certificate from an existing etcd's authority");
}

void add_host_options(CLI::App& command, setup::JoinArguments& arguments) {
  command.add_option("--domain", arguments.host.domain, "The failure domain, such as a rack")
      ->type_name("NAME")
      ->check(make_validator(metadata::validate_domain))
      ->required();
  command
      .add_option("--zone", arguments.host.zone,
                  "A group of hosts that are near each other. By default a volume has all its "
                  "copies in its VM's zone, and is lost with that zone")
      ->type_name("NAME")
      ->check(make_validator(metadata::validate_domain));
  command
      .add_option("--data-directory", arguments.host.data_directories,
                  "Holds one device's store; repeat it for each device")
      ->type_name("DIR")
      ->required();
  add_parsed_option(command, "--capacity", "SIZE", arguments.host.capacity_bytes, parse_size,
                    "The size of each store")
      ->required();
  command.add_flag("--thin", arguments.host.is_thin,
                   "Allocate the capacity on use, which is slower");
  add_parsed_option(command, "--reserved-cores", "LIST", arguments.host.reserved_cores, parse_cores,
                    "Cores for the I/O threads alone, such as 2-4 (default: shared with guests)");
  command
      .add_option("--runtime-directory", arguments.runtime_directory,
                  "Holds the sockets (default /run/remora)")
      ->type_name("DIR");
}

void add_join_commands(CLI::App& app, CommonArguments& common) {
  const auto arguments = std::make_shared<setup::JoinArguments>();
  CLI::App& group = *app.add_subcommand("join", "Configure a daemon on this machine");
  const auto add_join_command = [&](const char* name, auto run, const char* description) -> auto& {
    CLI::App& command = add_command(group, common, name, description, [&common, arguments, run] {
      return run(common.get_directory_or_default(), *arguments);
    });
    command
        .add_option("CREDENTIALS", arguments->credentials_directory,
                    "The output of `cluster issue`")
        ->type_name("")
        ->required();
    command.add_option("--address", arguments->address, "Where the daemon listens")
        ->type_name("IP:PORT")
        ->check(make_validator(validate_endpoint))
        ->required();
    command
        .add_option("--user", arguments->user,
                    "Who runs the daemon (default: as in its systemd unit)")
        ->type_name("NAME");
    return command;
  };

  add_join_command("etcd", setup::join_etcd, "Configure a member of the cluster's own etcd")
      .add_option("--data-directory", arguments->etcd_data_directory,
                  "Holds etcd's data (default /var/lib/remora/etcd)")
      ->type_name("DIR");
  auto& placement = add_join_command("placement", setup::join_placement,
                                     "Configure an instance of the placement service");
  add_parsed_option(placement, "--max-overcommit", "RATIO", arguments->max_overcommit, parse_ratio,
                    "Limits full volumes and snapshots, relative to the capacity (default 1)");
  add_daemon_options(placement, *arguments);
  auto& host =
      add_join_command("host", setup::join_host, "Configure a host, and its hypervisor's client");
  add_host_options(host, *arguments);
  add_daemon_options(host, *arguments);
}

}  // namespace

void add_setup_commands(CLI::App& app, CommonArguments& common) {
  add_cluster_commands(app, common);
  add_join_commands(app, common);
}

}  // namespace remora::cli
