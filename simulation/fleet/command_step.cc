#include "simulation/fleet/steps.h"

namespace remora::fleet {

absl::StatusOr<Json> run_command_step(Testbed& testbed) {
  const TemporaryDirectory directory;
  const std::string backup_path = directory.get_path("backup");
  const std::string config_path = testbed.get_control_plane().get_placement_config_path();
  const std::string volume = Testbed::get_volume_name(0);
  const std::vector<std::pair<std::string, std::vector<std::string>>> commands = {
      {"list", {"volume", "list"}},
      {"list_by_prefix", {"volume", "list", "--prefix", volume}},
      {"list_by_owner", {"volume", "list", "--owner", make_host_names(testbed.get_options())[0]}},
      {"list_degraded", {"volume", "list", "--degraded"}},
      {"resize", {"volume", "resize", volume, "--size", "1TiB"}},
      {"limit", {"volume", "limit", volume, "--iops", "1000"}},
      {"backup", {"metadata", "backup", backup_path, "--config", config_path}},
      {"recover_dry_run", {"metadata", "recover", "--dry-run", "--config", config_path}},
      {"recover", {"metadata", "recover", "--config", config_path}}};
  Json report;
  for (const auto& [name, arguments] : commands) {
    const Clock::time_point start_time = Clock::now();
    REMORA_RETURN_IF_ERROR(testbed.get_control_plane().get_cli().run_command(arguments));
    report[name + "_s"] = bench::to_seconds(Clock::now() - start_time);
  }
  report["backup_bytes"] = std::filesystem::file_size(backup_path);
  return report;
}

}  // namespace remora::fleet
