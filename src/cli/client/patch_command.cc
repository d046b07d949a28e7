#include "cli/client/patch_command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <random>

#include "cli/client/maintenance_commands.h"
#include "network/tls_network.h"
#include "os/files.h"
#include "patch/hook_environment.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

absl::StatusOr<patch::PatchState> create_state(PlacementClient& client,
                                               const HostArguments& arguments,
                                               const fs::path& state_path) {
  if (fs::exists(state_path)) {
    return absl::FailedPreconditionError(fmt::format(
        "an earlier cycle is unfinished; continue it with --resume, or delete {} to abandon it",
        state_path.string()));
  }
  patch::PatchState state{
      .drains_hosts = arguments.drains_hosts,
      .max_batch_size = arguments.max_batch_size,
      .max_volumes_per_host = arguments.max_volumes_per_host,
      .pending_hosts = {arguments.planned_hosts.begin(), arguments.planned_hosts.end()}};
  std::random_device device;
  state.cycle_id = std::uniform_int_distribution<uint64_t>(1)(device);
  if (arguments.patches_all_hosts) {
    REMORA_ASSIGN_OR_RETURN(const auto response, client.list_hosts(""));
    for (const proto::HostStatus& host : response.hosts()) state.pending_hosts.insert(host.name());
  }
  return state;
}

absl::StatusOr<patch::PatchState> resume_state(const HostArguments& arguments,
                                               const fs::path& state_path) {
  if (!fs::exists(state_path)) {
    return absl::NotFoundError(
        fmt::format("there is no cycle to resume: {} does not exist", state_path.string()));
  }
  REMORA_ASSIGN_OR_RETURN(patch::PatchState state, patch::load_patch_state(state_path));
  for (const std::string& host : arguments.skipped_hosts) {
    REMORA_RETURN_IF_ERROR(state.skip_host(host));
  }
  return state;
}

CommandResult describe_cycle(PlacementClient& client, const patch::PatchState& state) {
  HostArguments arguments;
  std::ranges::set_union(state.pending_hosts, state.started_hosts,
                         std::back_inserter(arguments.planned_hosts));
  if (arguments.planned_hosts.empty()) return describe_plan({});
  arguments.max_batch_size = state.max_batch_size;
  arguments.max_volumes_per_host = state.max_volumes_per_host;
  arguments.drains_hosts = state.drains_hosts;
  return plan_maintenance(client, arguments);
}

absl::StatusOr<FileDescriptor> lock_state(const fs::path& state_path) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor lock,
                          open_file(state_path.string() + ".lock", O_RDWR | O_CREAT));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return absl::FailedPreconditionError("another `remora host patch` is using " +
                                       state_path.string());
}

CommandResult run_cycle(const ClientConfig& config, const HostArguments& arguments,
                        patch::PatchState initial_state, const fs::path& state_path) {
  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create());
  REMORA_ASSIGN_OR_RETURN(const auto network, create_network(*reactor, config.tls));
  patch::LeaderClient client(*reactor, *network, config.placement_endpoints);
  patch::HookEnvironment environment(*reactor, arguments.hook, state_path);
  patch::Orchestrator orchestrator(*reactor, client, environment, std::move(initial_state),
                                   {arguments.timeout, arguments.allows_control_plane_outage});
  const Instant start_time = reactor->get_time();
  absl::Status status;
  orchestrator.run_cycle([&](absl::Status result) {
    status = std::move(result);
    reactor->stop();
  });
  reactor->run();
  const patch::PatchState& state = orchestrator.get_state();
  if (!status.ok() && fs::exists(state_path)) {
    return absl::Status(
        status.code(),
        fmt::format("{}\nThe cycle has {} left; continue it with `remora host patch --resume`.",
                    std::string(status.message()),
                    format_count(state.list_unfinished_hosts().size(), "host")));
  }
  REMORA_RETURN_IF_ERROR(status);
  fs::remove(state_path);
  return Output{
      {{"host_count", state.finished_host_count},
       {"batch_count", state.batch_count},
       {"move_count", state.move_count},
       {"duration_s", convert_to_seconds(reactor->get_time() - start_time)}},
      fmt::format("Patched {} with {}.\n", format_count(state.finished_host_count, "host"),
                  format_count(state.move_count, "move"))};
}

}  // namespace

CommandResult patch_hosts(PlacementClient& client, const HostArguments& arguments,
                          const fs::path& cluster_directory) {
  if (arguments.planned_hosts.empty() && !arguments.patches_all_hosts && !arguments.resumes_cycle) {
    return absl::InvalidArgumentError("expected at least one HOST, --all or --resume");
  }
  // Without a command, the shell would run the hook's first argument.
  if (!arguments.is_dry_run && arguments.hook.find_first_not_of(" \t\n") == std::string::npos) {
    return absl::InvalidArgumentError("expected --hook COMMAND or --dry-run");
  }
  REMORA_RETURN_IF_ERROR(patch::validate_hook(arguments.hook));
  const fs::path state_path = arguments.state_path.empty() ? cluster_directory / "patch-state.json"
                                                           : fs::path(arguments.state_path);
  // Unlike the cycle's own calls, this one fails soon if the cluster is unreachable.
  REMORA_RETURN_IF_ERROR(client.find_leader());
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock,
                          arguments.is_dry_run ? FileDescriptor() : lock_state(state_path));
  REMORA_ASSIGN_OR_RETURN(patch::PatchState state,
                          arguments.resumes_cycle ? resume_state(arguments, state_path)
                                                  : create_state(client, arguments, state_path));
  if (arguments.is_dry_run) return describe_cycle(client, state);
  return run_cycle(client.get_config(), arguments, std::move(state), state_path);
}

}  // namespace remora::cli
