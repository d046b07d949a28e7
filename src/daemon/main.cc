#include <sys/stat.h>

#include <CLI/CLI.hpp>

#include "daemon/config_check.h"
#include "daemon/daemons.h"
#include "frontend/exporter/connection_keeper.h"
#include "os/command_output.h"
#include "os/process.h"

namespace remora {
namespace {

CommandResult run_daemon(bool is_node, const std::string& config_path, bool is_check_only) {
  const auto check_config = is_node ? check_node_config : check_placement_config;
  const auto run_service = is_node ? run_node : run_placement;
  return Output{.json = Json::object(),
                .status = (is_check_only ? check_config : run_service)(config_path)};
}

}  // namespace
}  // namespace remora

int main(int argument_count, char** arguments) {
  umask(S_IRWXG | S_IRWXO);
  remora::raise_descriptor_limit();
  if (argument_count == 3 && arguments[1] == remora::kKeeperCommand) {
    const absl::Status status = remora::run_connection_keeper(arguments[2]);
    return status.ok() ? 0 : remora::print_result(status, /*is_json=*/false);
  }
  std::string name;
  std::string config_path;
  bool is_check_only = false;
  bool is_json = false;
  CLI::App app("The program that `remora node` and `remora placement` execute.", "remorad");
  app.add_option("DAEMON", name)->check(CLI::IsMember({"node", "placement"}))->required();
  app.add_option("--config", config_path)->required();
  app.add_flag("--check", is_check_only);
  app.add_flag("--json", is_json);
  CLI11_PARSE(app, argument_count, arguments);
  const auto run = [&] { return remora::run_daemon(name == "node", config_path, is_check_only); };
  return remora::print_result(remora::catch_file_system_error(run), is_json);
}
