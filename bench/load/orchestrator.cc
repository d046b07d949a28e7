#include "bench/load/orchestrator.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <mutex>
#include <span>

#include "base/status_macros.h"
#include "bench/load/hook_server.h"
#include "os/subprocess.h"
#include "os/temporary_directory.h"

namespace remora::bench {
namespace {

absl::Status dispatch_hook(Hypervisor& hypervisor, const std::vector<std::string>& arguments) {
  if (arguments.size() == 2 && arguments[0] == "patch") return hypervisor.patch_host(arguments[1]);
  if (arguments.size() <= 2 || arguments[0] != "migrate") {
    return absl::InvalidArgumentError(
        fmt::format("unexpected hook arguments: {}", fmt::join(arguments, " ")));
  }
  Hypervisor::Destinations destinations;
  for (const std::string& move : std::span(arguments).subspan(2)) {
    destinations.insert(std::pair<std::string, std::string>(absl::StrSplit(move, '=')));
  }
  return hypervisor.migrate_guests(destinations);
}

std::string make_hook_command(const HookServer& server) {
  const std::string program = get_sibling_program("remora-bench");
  return fmt::format("'{}' {} {}", absl::StrReplaceAll(program, {{"'", R"('\'')"}}), kHookCommand,
                     server.get_socket_path());
}

}  // namespace

absl::StatusOr<Json> run_orchestrator(const Cluster& cluster, const OrchestratorOptions& options,
                                      Seconds timeout, Hypervisor& hypervisor) {
  std::mutex mutex;
  absl::Status hook_status;
  absl::StatusOr<std::string> output;
  {
    const HookServer server([&](const std::vector<std::string>& arguments) {
      absl::Status status = dispatch_hook(hypervisor, arguments);
      const std::scoped_lock lock(mutex);
      hook_status.Update(status);
      return status;
    });
    const TemporaryDirectory state_directory;
    std::vector<std::string> command = cluster.get_command_prefix();
    command.insert(
        command.end(),
        {"host", "patch", "--json", "--state", state_directory.get_path("state.json"),
         "--batch-size", std::to_string(options.batch_size), "--hook", make_hook_command(server)});
    if (options.method == "drain") command.emplace_back("--drain");
    command.insert(command.end(), options.hosts.begin(), options.hosts.end());
    if (options.hosts.empty()) command.emplace_back("--all");
    output = run_subprocess(command, timeout);
  }
  REMORA_RETURN_IF_ERROR(hook_status);
  REMORA_RETURN_IF_ERROR(output.status());
  return Json::parse(*output);
}

}  // namespace remora::bench
