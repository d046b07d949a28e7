#include "cli/metadata_commands.h"

#include <absl/strings/str_join.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "config/daemon_config.h"
#include "etcd/etcd_store.h"
#include "metadata/keys.h"
#include "network/tls_network.h"
#include "os/files.h"
#include "os/partial_file.h"
#include "recovery/metadata_recovery.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

// Seven times a backup of the most volumes that a cluster may have.
constexpr uint64_t kMaxBackupBytes = kGiB;

struct MetadataArguments {
  std::string config_path;
  std::string backup_path;
  bool may_overwrite = false;
  std::vector<std::string> lost_hosts;
  std::vector<std::string> accepted_volumes;
  bool skips_unrecoverable = false;
  bool is_dry_run = false;
};

struct Connections {
  std::unique_ptr<Reactor> reactor;
  std::unique_ptr<Network> network;
  std::unique_ptr<KeyValueStore> etcd;

  // Runs `start(done)` and waits for `done`.
  template <class Result, class Function>
  absl::StatusOr<Result> wait_for_result(Function start) {
    absl::StatusOr<Result> result;
    start([&](absl::StatusOr<Result> value) {
      result = std::move(value);
      reactor->stop();
    });
    reactor->run();
    return result;
  }
};

absl::StatusOr<fs::path> find_config(const fs::path& directory,
                                     const MetadataArguments& arguments) {
  if (!arguments.config_path.empty()) return arguments.config_path;
  for (const char* name : {"config/placement.toml", "placement.toml"}) {
    if (fs::exists(directory / name)) return directory / name;
  }
  return absl::NotFoundError(fmt::format(
      "{} has no placement.toml; run this on a machine of the placement service, or pass --config",
      directory.string()));
}

absl::StatusOr<Connections> connect_to_cluster(const fs::path& directory,
                                               const MetadataArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const fs::path config_path, find_config(directory, arguments));
  REMORA_ASSIGN_OR_RETURN(const auto config, load_placement_config(config_path));
  spdlog::set_default_logger(spdlog::stderr_logger_mt("remora"));
  spdlog::set_pattern("%v");
  Connections connections;
  REMORA_ASSIGN_OR_RETURN(connections.reactor, Reactor::create());
  REMORA_ASSIGN_OR_RETURN(connections.network,
                          create_network(*connections.reactor, config.daemon.tls));
  connections.etcd =
      connect_etcd(*connections.reactor, config.daemon.etcd_endpoints, config.daemon.etcd_tls);
  return connections;
}

absl::StatusOr<recovery::Snapshot> load_backup(const std::string& path) {
  absl::Status invalid = absl::InvalidArgumentError(
      fmt::format("{} is not an intact file of `remora metadata backup`", path));
  if (fs::file_size(path) > kMaxBackupBytes) return invalid;
  REMORA_ASSIGN_OR_RETURN(std::string content, read_file(path));
  std::optional<recovery::Snapshot> backup = recovery::decode_backup(std::move(content));
  if (!backup) return invalid;
  return *std::move(backup);
}

// No daemon may have noticed yet that etcd has lost data.
absl::Status check_backup_is_older(const std::string& path, const recovery::Snapshot& snapshot) {
  if (!fs::is_regular_file(path)) return absl::OkStatus();
  const absl::StatusOr<recovery::Snapshot> backup = load_backup(path);
  if (!backup.ok() || recovery::find_last_volume_revision(*backup) <=
                          recovery::find_last_volume_revision(snapshot)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "{} is newer than etcd's records, so it is kept; run `remora metadata recover` with it, or "
      "remove it if it is another cluster's",
      path));
}

void print_interrupt_warning(int /*signal_number*/) {
  constexpr std::string_view kWarning =
      "Guests wait until the recovery finishes. Repeat the signal to abort it.\n";
  std::ignore = write(STDERR_FILENO, kWarning.data(), kWarning.size());
}

void ignore_first_interrupt() {
  struct sigaction action = {};
  action.sa_handler = print_interrupt_warning;
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

CommandResult back_up_metadata(const fs::path& directory, const MetadataArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(Connections connections, connect_to_cluster(directory, arguments));
  recovery::SnapshotReader reader(*connections.reactor, *connections.etcd);
  REMORA_ASSIGN_OR_RETURN(const auto snapshot, connections.wait_for_result<recovery::Snapshot>(
                                                   [&](auto done) { reader.read_snapshot(done); }));
  REMORA_ASSIGN_OR_RETURN(const std::string content, recovery::encode_backup(snapshot));
  REMORA_ASSIGN_OR_RETURN(const auto file,
                          PartialFile::create(arguments.backup_path, arguments.may_overwrite));
  REMORA_RETURN_IF_ERROR(check_backup_is_older(arguments.backup_path, snapshot));
  REMORA_RETURN_IF_ERROR(file->write(content));
  REMORA_RETURN_IF_ERROR(file->publish());
  const size_t volume_count = recovery::count_keys(snapshot, metadata::kVolumePrefix);
  const size_t host_count = recovery::count_keys(snapshot, metadata::kHostPrefix);
  return Output{
      {{"path", arguments.backup_path}, {"volume_count", volume_count}, {"host_count", host_count}},
      fmt::format("Saved the records of {} and {} in {}.\n", format_count(volume_count, "volume"),
                  format_count(host_count, "host"), arguments.backup_path)};
}

void describe_unproven_volumes(const proto::RecoveryReport& report, Output& output) {
  Json& volumes = output.json["unproven_volumes"] = Json::array();
  if (report.unproven_volumes().empty()) return;
  Table rows{{"VOLUME", "MAY LACK", "AWAITED HOSTS"}};
  for (const proto::RecoveryReport::UnprovenVolume& volume : report.unproven_volumes()) {
    const proto::MissingProof& proof = volume.missing_proof();
    volumes.push_back({{"name", volume.name()},
                       {"may_lack_later_writes", !proof.is_data_current()},
                       {"awaited_hosts", proof.awaited_hosts()}});
    rows.push_back({volume.name(), proof.is_data_current() ? "a change of owner" : "later writes",
                    absl::StrJoin(proof.awaited_hosts(), ",")});
  }
  output.text +=
      "These volumes are unproven. They serve no request until a recovery with the awaited hosts, "
      "or with --accept-unproven. With members on three hosts missing, that option has no effect: "
      "use `remora volume salvage`.\n" +
      format_table(rows);
}

Output describe_recovery(const proto::RecoveryReport& report, bool is_dry_run) {
  Output output{
      {{"generation", report.generation()},
       {"is_dry_run", is_dry_run},
       {"host_count", report.host_count()},
       {"volume_count", report.volume_count()}},
      fmt::format("{} {} from {}, as generation {}.\n", is_dry_run ? "Would recover" : "Recovered",
                  format_count(report.volume_count(), "volume"),
                  format_count(report.host_count(), "host"), report.generation())};
  const auto add_list = [&](const char* key, const auto& names, const char* title) {
    output.json[key] = names;
    if (!names.empty()) output.text += fmt::format("{}: {}\n", title, absl::StrJoin(names, ", "));
  };
  add_list("deleted_volumes", report.deleted_volumes(), "Deleted");
  add_list("incomplete_volumes", report.incomplete_volumes(),
           "Fewer than three replicas or no parent (hosts are lost, or they were being deleted)");
  add_list("renamed_volumes", report.renamed_volumes(), "Renamed, since a newer one has the name");
  add_list("unrecoverable_volumes", report.unrecoverable_volumes(),
           "Not recovered, for lack of a current record (their replicas are kept)");
  add_list("omitted_volumes", report.omitted_volumes(),
           "Not recovered, since no replica was found (deleted, or on stores that took no part)");
  add_list("unsurveyed_hosts", report.unsurveyed_hosts(),
           report.unsurveyed_hosts_size() < kCopyCount
               ? "Absent, or with an unread store"
               : "Volumes that only these hosts know are missing until a recovery with them");
  add_list("draining_hosts", report.draining_hosts(), "Draining, as of the backup or snapshot");
  describe_unproven_volumes(report, output);
  return output;
}

CommandResult recover_metadata(const fs::path& directory, const MetadataArguments& arguments) {
  recovery::RecoveryOptions options{
      .declarations = {.lost_hosts = {arguments.lost_hosts.begin(), arguments.lost_hosts.end()},
                       .accepted_volumes = {arguments.accepted_volumes.begin(),
                                            arguments.accepted_volumes.end()}},
      .skips_unrecoverable = arguments.skips_unrecoverable,
      .is_dry_run = arguments.is_dry_run};
  for (const std::string& host : options.declarations.lost_hosts) {
    REMORA_RETURN_IF_ERROR(metadata::validate_host_name(host));
  }
  if (!arguments.backup_path.empty()) {
    REMORA_ASSIGN_OR_RETURN(options.backup, load_backup(arguments.backup_path));
  }
  REMORA_ASSIGN_OR_RETURN(Connections connections, connect_to_cluster(directory, arguments));
  // Guests wait if a closed terminal or pipe ends the command after its seal.
  std::ignore = std::signal(SIGHUP, SIG_IGN);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  recovery::MetadataRecovery recovery(*connections.reactor, *connections.network, *connections.etcd,
                                      std::move(options));
  REMORA_ASSIGN_OR_RETURN(const auto report,
                          connections.wait_for_result<proto::RecoveryReport>(
                              [&](auto done) { recovery.start(done, ignore_first_interrupt); }));
  return describe_recovery(report, arguments.is_dry_run);
}

}  // namespace

void add_metadata_commands(CLI::App& app, CommonArguments& common) {
  const auto arguments = std::make_shared<MetadataArguments>();
  CLI::App& group = *app.add_subcommand("metadata", "Back up etcd's records, or rebuild them");
  const auto add_metadata_command = [&](const char* name, auto run,
                                        const char* description) -> auto& {
    CLI::App& command = add_command(group, common, name, description, [&common, arguments, run] {
      return run(common.get_directory_or_default(), *arguments);
    });
    add_parsed_option(command, "--config", "FILE", arguments->config_path, parse_path,
                      "The placement service's configuration (default: the cluster directory's)");
    return command;
  };

  auto& backup = add_metadata_command("backup", back_up_metadata, "Save the records in a file");
  backup.add_option("FILE", arguments->backup_path, "The backup")->type_name("")->required();
  backup.add_flag("--overwrite", arguments->may_overwrite,
                  "Replace FILE once the new backup is complete");

  auto& recover = add_metadata_command(
      "recover", recover_metadata, "Rebuild the records from the hosts, after etcd has lost data");
  add_parsed_option(recover, "--backup", "FILE", arguments->backup_path, parse_path,
                    "Adds what no host knows");
  recover.add_option("--lost", arguments->lost_hosts, "Hosts that cannot take part")
      ->type_name("HOST")
      ->delimiter(',');
  recover
      .add_option("--accept-unproven", arguments->accepted_volumes,
                  "Use these volumes' records, and give up any later write, change of owner or "
                  "missing clone")
      ->type_name("VOLUME")
      ->delimiter(',');
  recover.add_flag("--skip-unrecoverable", arguments->skips_unrecoverable,
                   "Continue without the volumes that have no current record");
  recover.add_flag("--dry-run", arguments->is_dry_run, "Report the result, and change nothing");
}

}  // namespace remora::cli
