// remora-fleet: the placement service and the patch orchestrator with simulated hosts, on a virtual
// clock. See docs/scale.md.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "simulation/fleet/fleet_command_line.h"
#include "simulation/fleet/steps.h"

namespace remora::fleet {
namespace {

std::map<std::string, Step> make_steps() {
  return {{"plan", std::bind_front(run_patch_step, false)},
          {"drain", std::bind_front(run_patch_step, true)},
          {"domain-drain", run_domain_drain_step},
          {"device-loss", std::bind_front(run_loss_step, Loss::kDevice)},
          {"host-loss", std::bind_front(run_loss_step, Loss::kHost)},
          {"domain-loss", std::bind_front(run_loss_step, Loss::kDomain)}};
}

// Prints the step's report as one line of JSON.
absl::Status run_step(Testbed& testbed, const std::string& name, const Step& step) {
  REMORA_ASSIGN_OR_RETURN(const Report result, measure_step(testbed, step));
  Report report = {{"step", name}};
  report.update(result);
  std::cout << report << '\n' << std::flush;
  return absl::OkStatus();
}

absl::Status run_steps(const FleetOptions& options, const std::vector<std::string>& names) {
  if (options.host_count < 2 * options.domain_count) {
    return absl::InvalidArgumentError(fmt::format("--hosts {} is less than twice --domains {}",
                                                  options.host_count, options.domain_count));
  }
  if (options.domain_count < 5 * options.domains_per_group) {
    return absl::InvalidArgumentError(fmt::format("--domains {} makes fewer than five groups of {}",
                                                  options.domain_count, options.domains_per_group));
  }
  Testbed testbed(options);
  REMORA_RETURN_IF_ERROR(run_step(testbed, "start", run_start_step));
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(run_step(testbed, name, make_steps().at(name)));
  }
  return absl::OkStatus();
}

void add_options(CLI::App& app, FleetOptions& options) {
  add_fleet_options(app, options);
  app.add_option("--domains-per-group", options.domains_per_group, "Sets `domain_groups`")
      ->check(CLI::Range(1, 200));
  app.add_option("--batch-size", options.batch_size, "As for `remora host patch`")
      ->check(CLI::Range(1, 1000));
  app.add_option("--timer-scale", options.timer_scale, "Lengthens the product's polls and delays")
      ->check(CLI::Range(1, 200));
  app.add_option("--slow-hosts", options.slow_host_count, "They receive at a tenth of the rate")
      ->check(CLI::Range(0, 2000));
  app.add_option("--failovers", options.failover_count, "Leaders that crash in each patch cycle")
      ->check(CLI::Range(0, 100));
  app.add_flag("--progress", options.prints_progress, "Print the orchestrator's progress");
}

int run_main(int argument_count, char** arguments) {
  FleetOptions options;
  std::vector<std::string> step_names;
  CLI::App app("Simulates patch cycles and repairs of a fleet.", "remora-fleet");
  add_options(app, options);
  app.add_option("steps", step_names, "Run in this order")->check(CLI::IsMember(make_steps()));
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_default_logger(spdlog::stderr_logger_st("fleet"));
  spdlog::set_level(spdlog::level::err);
  const absl::Status status = run_steps(options, step_names);
  if (!status.ok()) std::cerr << "remora-fleet: " << status.message() << '\n';
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace remora::fleet

int main(int argument_count, char** arguments) {
  return remora::fleet::run_main(argument_count, arguments);
}
