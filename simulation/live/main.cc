// remora-live-fleet: the simulated hosts of `python3 -m bench.control_plane`. See docs/scale.md.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "base/status_macros.h"
#include "simulation/fleet/fleet_command_line.h"
#include "simulation/live/live_fleet.h"
#include "simulation/live/registration_storm.h"

namespace remora::fleet {
namespace {

constexpr Duration kViolationCheckInterval = 1s;

// Without a storm, returns only after an error.
absl::Status run_fleet(const std::string& directory, const FleetOptions& options,
                       std::optional<bool> storm_coalesces_updates) {
  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create());
  if (storm_coalesces_updates) {
    REMORA_ASSIGN_OR_RETURN(const auto config,
                            load_placement_config(directory + "/config/placement.toml"));
    run_registration_storm(*reactor, config.daemon, options.host_count, *storm_coalesces_updates);
    return absl::OkStatus();
  }
  LiveFleet fleet(*reactor, options);
  REMORA_RETURN_IF_ERROR(fleet.start_hosts(directory));
  absl::Status status;
  fleet.create_volumes([&](const absl::Status& result) {
    status = result;
    if (status.ok()) std::cout << "ready\n" << std::flush;
  });
  Timer timer(*reactor);
  while (status.ok()) {
    timer.start(kViolationCheckInterval, [&] { reactor->stop(); });
    reactor->run();
    status.Update(fleet.get_violation());
  }
  return status;
}

}  // namespace
}  // namespace remora::fleet

int main(int argument_count, char** arguments) try {
  remora::fleet::FleetOptions options;
  std::string directory;
  CLI::App app("Runs simulated hosts for a dev cluster, and prints `ready` once they have volumes.",
               "remora-live-fleet");
  remora::fleet::add_fleet_options(app, options);
  app.add_option("--cluster", directory, "From `remora dev init`")->required();
  std::optional<bool> storm_coalesces_updates;
  app.add_option("--registration-storm", storm_coalesces_updates,
                 "Only rewrite and watch the host records, with coalescing `on` or `off`");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fleet"));  // The driver reads stdout.
  std::signal(SIGPIPE, SIG_IGN);
  const absl::Status status = remora::fleet::run_fleet(directory, options, storm_coalesces_updates);
  if (status.ok()) return EXIT_SUCCESS;
  std::cerr << "error: " << status.message() << '\n';
  return EXIT_FAILURE;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return EXIT_FAILURE;
}
