// remora-fleet: the real placement service and etcd, with simulated hosts. See docs/scale.md.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "os/interrupt.h"
#include "os/process.h"
#include "simulation/fleet/steps.h"

namespace remora::fleet {
namespace {

using Step = std::function<absl::StatusOr<Json>(Testbed&)>;

std::map<std::string, Step> make_steps() {
  std::map<std::string, Step> steps = {{"quiet", run_quiet_step}, {"commands", run_command_step}};
  // Spares do not return to a drained host, so a repetition takes another domain.
  steps["drain-latency"] = [domain = 0](Testbed& testbed) mutable {
    return run_drain_latency_step(testbed, domain++);
  };
  for (const std::string& method : bench::kPatchMethods) {
    steps[method] = [method](Testbed& testbed) { return run_patch_step(testbed, method); };
  }
  for (const auto& [name, loss] : {std::pair("device-loss", Loss::kDevice),
                                   {"host-loss", Loss::kHost},
                                   {"domain-loss", Loss::kDomain}}) {
    steps[name] = [loss](Testbed& testbed) { return run_loss_step(testbed, loss); };
  }
  return steps;
}

absl::StatusOr<Json> run_start_step(Testbed& testbed) {
  REMORA_RETURN_IF_ERROR(testbed.start());
  REMORA_RETURN_IF_ERROR(testbed.wait_until_converged().status());
  const FleetOptions& options = testbed.get_options();
  return Json{{"host_count", options.host_count},
              {"domain_count", options.domain_count},
              {"volume_count", testbed.get_volume_count()},
              {"acceleration", options.acceleration},
              {"converged_tib", convert_to_tib(testbed.get_copied_bytes())}};
}

// Prints the step's report as one line of JSON.
absl::Status run_step(Testbed& testbed, const std::string& name, const Step& step) {
  spdlog::info("step {} starts", name);
  const Clock::time_point start_time = Clock::now();
  REMORA_ASSIGN_OR_RETURN(const Json result, step(testbed));
  Json report = {{"step", name}};
  report.update(result);
  report["fullest_host_ratio"] = testbed.get_hosts().call(
      [](SimulatedFleet& fleet) { return compute_fullest_host_ratio(fleet.get_data()); });
  report.update(testbed.get_control_plane().summarize_resources());
  report["duration_s"] = bench::to_seconds(Clock::now() - start_time);
  std::cout << bench::format_json(report) << '\n' << std::flush;
  return absl::OkStatus();
}

absl::Status run_steps(const FleetOptions& options, const std::vector<std::string>& names) {
  if (options.host_count < 2 * options.domain_count) {
    return absl::InvalidArgumentError(fmt::format("--hosts {} is less than twice --domains {}",
                                                  options.host_count, options.domain_count));
  }
  Testbed testbed(options);
  REMORA_RETURN_IF_ERROR(run_step(testbed, "start", run_start_step));
  const std::map<std::string, Step> steps = make_steps();
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(run_step(testbed, name, steps.at(name)));
  }
  return absl::OkStatus();
}

void add_options(CLI::App& app, FleetOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", options.host_count)->check(CLI::Range(10, 2000));
  // Four members need four domains, also while one is lost.
  app.add_option("--domains", options.domain_count)->check(CLI::Range(5, 1000));
  app.add_option("--volumes-per-host", options.volumes_per_host)->check(CLI::Range(8, 200));
  app.add_option("--batch-size", options.orchestrator.batch_size, "Hosts patched at once")
      ->check(CLI::Range(1, 128));
  app.add_option("--acceleration", options.acceleration, "Modelled seconds per second")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--min-replacement-delay", options.min_replacement_delay_s, "In real seconds")
      ->check(CLI::Range(0, 3600));
  app.add_option("--compaction-interval", options.compaction_interval_s, "Of etcd, in real seconds")
      ->check(CLI::Range(1, 3600));
  app.add_option("--failovers", options.failover_count, "Leaders killed in each step but a loss")
      ->check(CLI::Range(0, 100));
  app.add_option("--seed", options.seed, "Of the volume sizes");
  app.add_option("--timeout", options.timeout_s, "Seconds for a cycle, and for each wait")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--orchestrator", options.orchestrator.program_path, "Path of patch_cluster.py");
  app.add_option("--log-directory", options.log_directory, "Keeps the placement service's logs")
      ->check(CLI::ExistingDirectory);
}

int run_main(int argument_count, char** arguments) {
  FleetOptions options;
  std::vector<std::string> step_names;
  CLI::App app("Runs the placement service and etcd with simulated hosts.", "remora-fleet");
  add_options(app, options);
  app.add_option("steps", step_names, "Run in this order")->check(CLI::IsMember(make_steps()));
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_default_logger(spdlog::stderr_logger_mt("fleet"));
  std::signal(SIGPIPE, SIG_IGN);
  install_interrupt_handler();
  raise_descriptor_limit();
  const absl::Status status = run_steps(options, step_names);
  if (!status.ok()) std::cerr << "remora-fleet: " << status.message() << '\n';
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace remora::fleet

int main(int argument_count, char** arguments) {
  return remora::fleet::run_main(argument_count, arguments);
}
