#include <sys/stat.h>

#include <CLI/CLI.hpp>

#include "daemon/config_check.h"
#include "daemon/daemons.h"
#include "daemon/store_eraser.h"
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
  std::string store_directory;
  bool is_forced = false;
  CLI::App app("The program that `remora node`, `placement` and `store erase` execute.", "remorad");
  app.add_option("COMMAND", name)->check(CLI::IsMember({"node", "placement", "erase"}))->required();
  app.add_option("--config", config_path);
  app.add_option("--directory", store_directory);
  app.add_flag("--force", is_forced);
  app.add_flag("--check", is_check_only);
  app.add_flag("--json", is_json);
  CLI11_PARSE(app, argument_count, arguments);
  if ((name == "erase" ? store_directory : config_path).empty())
    return app.exit(CLI::RequiredError(name == "erase" ? "--directory" : "--config"));
  const auto run = [&] {
    if (name == "erase") return remora::erase_store(store_directory, is_forced);
    return remora::run_daemon(name == "node", config_path, is_check_only);
  };
  return remora::print_result(remora::catch_file_system_error(run), is_json);
}
