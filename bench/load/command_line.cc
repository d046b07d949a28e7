#include "bench/load/command_line.h"

#include <fmt/core.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "bench/load/drain_scenario.h"
#include "bench/load/fault_scenario.h"
#include "bench/load/load_scenario.h"
#include "bench/load/maintenance_scenario.h"
#include "bench/load/migrate_scenario.h"
#include "os/subprocess.h"

namespace remora::bench {
namespace {

// With fewer cores, a polling guest delays the daemons of a dev cluster.
constexpr int kMinCoreCountForPolling = 8;
constexpr double kMaxSeconds = 1e6;
constexpr double kMaxRate = 1e7;
constexpr int kMaxCount = 1'000'000;
constexpr int kMaxNeighbourCount = 100;
constexpr int kMaxConnectionCount = 16;
constexpr double kMinScale = 0.001;
constexpr double kMaxScale = 16;
constexpr double kMinFullness = 0.01;
constexpr double kMaxFullness = 0.9;
constexpr int kShapeMigrationCount = 8;
constexpr Seconds kShapeFaultDuration{10};
constexpr double kShapeFaultFullness = 0.6;  // Leaves space to replace a host during the drain.
constexpr double kMaxZipfExponent = 10;

int count_usable_cores() {
  cpu_set_t cores = {};
  sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

// Unlike CLI::Range, this rejects NaN.
CLI::Validator make_range_validator(double minimum, double maximum) {
  const auto validate = [=](const std::string& text) -> std::string {
    const double value = std::strtod(text.c_str(), nullptr);
    if (value >= minimum && value <= maximum) return "";
    return fmt::format("{} is not between {} and {}", text, minimum, maximum);
  };
  return {validate, ""};
}

template <class Number>
CLI::Option* add_number(CLI::App& app, const std::string& name, Number& target, double minimum,
                        double maximum, const std::string& description) {
  return app.add_option(name, target, description)
      ->check(make_range_validator(minimum, maximum))
      ->capture_default_str();
}

template <class Size>
CLI::Option* add_size(CLI::App& app, const std::string& name, Size& target,
                      const std::string& description) {
  return app.add_option(name, target, description)
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE")
      ->capture_default_str();
}

void add_seconds_option(CLI::App& app, const std::string& name, Seconds& target,
                        const std::string& description) {
  app.add_option_function<double>(
         name, [&target](double value) { target = Seconds(value); }, description)
      ->check(make_range_validator(0, kMaxSeconds))
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", target.count()));
}

template <class Value>
void add_choice(CLI::App& app, const std::string& name, Value& target,
                const std::map<std::string, Value>& choices, const std::string& description) {
  CLI::Option* option = app.add_option_function<std::string>(
      name, [&target, choices](const std::string& choice) { target = choices.at(choice); },
      description);
  option->check(CLI::IsMember(choices));
  for (const auto& [choice, value] : choices) {
    if (value == target) option->default_str(choice);
  }
}

void add_common_options(CLI::App& app, Invocation& invocation) {
  SessionOptions& session = invocation.session;
  app.add_option("--cluster", session.cluster_directory,
                 "Cluster directory (default: $REMORA_CLUSTER)");
  app.add_option("--remora", session.cli_path, "Path of the remora CLI")->capture_default_str();
  app.add_flag("--json", invocation.is_json, "Print the report as JSON");
  app.add_option("--output", invocation.output_path, "Also write the JSON report to this file");
  app.add_flag("--quiet", session.is_quiet, "Print no progress");
  add_seconds_option(app, "--timeout", session.timeout,
                     "Fail when a connection, a CLI command or all requests stall this long");
  add_choice(app, "--polling", session.is_polling, {{"on", true}, {"off", false}},
             "Busy-poll in the I/O thread");
  add_choice(app, "--frontend", session.frontend,
             {{"nbd", Frontend::kNbd}, {"vhost-user-blk", Frontend::kVhostUserBlk}},
             "Protocol of the guests");
}

void add_range_options(CLI::App& app, WorkloadOptions& workload) {
  ByteRange& range = workload.range;
  add_size(app, "--offset", range.offset_bytes, "Start of the range that is used");
  add_size(app, "--length", range.length_bytes, "Length of the range; 0 extends to the end");
  app.add_flag("--all-chunks", workload.covers_all_chunks,
               "Prefill and read back the first block of each chunk too");
}

void add_workload_options(CLI::App& app, WorkloadOptions& workload, double min_write_rate) {
  add_number(app, "--write-rate", workload.write_rate, min_write_rate, kMaxRate,
             "Writes per second");
  add_number(app, "--read-rate", workload.read_rate, 0, kMaxRate, "Reads per second");
  add_number(app, "--discard-rate", workload.discard_rate, 0, kMaxRate, "Discards per second");
  add_number(app, "--flush-rate", workload.flush_rate, 0, kMaxRate, "Flushes per second");
  add_number(app, "--burst-length", workload.burst_length, 1, kMaxCount,
             "Mean number of requests in a burst");
  add_number(app, "--depth", workload.depth, 0, kMaxDepth,
             "Requests in flight in a closed loop, with the rates as the mix; 0 is an open loop");
  add_size(app, "--block-size", workload.block_sizes, "Request sizes")->delimiter(',');
  add_choice(app, "--distribution", workload.distribution,
             {{"zipf", Distribution::kZipf},
              {"uniform", Distribution::kUniform},
              {"sequential", Distribution::kSequential}},
             "Distribution of offsets");
  app.add_flag("--uniform-reads", workload.has_uniform_reads, "Reads ignore --distribution");
  add_number(app, "--zipf-exponent", workload.zipf_exponent, 0, kMaxZipfExponent, "Skew");
  add_size(app, "--zipf-extent", workload.zipf_extent_bytes,
           "Group blocks of similar heat into extents of this size");
  add_size(app, "--stride", workload.stride_bytes,
           "Offsets are multiples of this; 0 follows the request sizes");
  add_number(app, "--unaligned", workload.unaligned_fraction, 0, 1,
             "Fraction of the offsets that are shifted by 1 to 7 sectors");
  add_number(app, "--scattered-reads", workload.scattered_read_fraction, 0, 1,
             "Fraction of the reads that go to the start of any chunk");
  add_number(app, "--scattered-writes", workload.scattered_write_fraction, 0, 1,
             "Fraction of the writes that go to the first block of any chunk");
  add_range_options(app, workload);
  app.add_option("--seed", workload.seed, "Seed of the workload")->capture_default_str();
}

CLI::Option* add_aging_option(CLI::App& app, SessionOptions& session) {
  return app.add_flag("--age", session.is_aging,
                      "After the prefill, write as much again at random");
}

void add_target_options(CLI::App& app, Target& target) {
  CLI::App* group = app.add_option_group("Target")->require_option(1);
  group->add_option("--uri", target.uri, "NBD URI, or vhost-user:PATH");
  group->add_option("--volume", target.volume_name, "Name of an attached volume");
  app.add_option("--state", target.state_path, "File with the volume's expected content");
}

// For scenarios that create their volume. They time the first write after an event, so need writes.
template <class Options>
void add_instance_options(CLI::App& app, Options& options, Seconds& warm_up,
                          SessionOptions& session) {
  add_size(app, "--size", options.size_bytes, "Size of the volume");
  add_workload_options(app, options.workload, 1);
  add_aging_option(app, session);
  add_seconds_option(app, "--warm-up", warm_up, "Unmeasured start of the workload");
  add_seconds_option(app, "--copy-timeout", session.copy_timeout, "Fail if copying takes longer");
}

void add_migration_options(CLI::App& app, MigrationOptions& migration) {
  add_choice(app, "--mode", migration.mode, get_switchover_modes(), "Kind of switchover");
  add_seconds_option(app, "--memory-copy-time", migration.memory_copy_time,
                     "Time between the preparation and the pause");
}

void add_scenario_options(CLI::App& app, LoadOptions& options, SessionOptions& session) {
  add_target_options(app, options.target);
  add_workload_options(app, options.workload, 0);
  add_number(app, "--connections", options.connection_count, 1, kMaxConnectionCount,
             "Connections, each with a thread, its own --depth and a share of the rates");
  add_seconds_option(app, "--duration", options.duration, "Length of the workload");
  app.add_flag("--prefill", options.is_prefilled, "Write the whole range first");
  add_aging_option(app, session)->needs("--prefill");
  app.add_flag("--no-read-back", options.is_read_back_skipped, "Skip the final read of the range");
  app.add_flag("--interactive", options.is_interactive,
               "Run until stdin ends; take the commands `pause`, `attach URI` and `resume`");
  app.add_flag("--wait-for-start", options.is_waiting_for_start,
               "After the prefill, print `ok` and wait for a line on stdin");
}

void add_scenario_options(CLI::App& app, VerifyOptions& options, SessionOptions&) {
  add_target_options(app, options.target);
  app.get_option("--state")->required();
  add_range_options(app, options.coverage);
}

void add_dev_cluster_options(CLI::App& app, DevClusterOptions& options) {
  add_choice(
      app, "--dev-up", options.provisioning,
      {{"thin", Provisioning::kThin}, {"preallocated", Provisioning::kPreallocated}},
      "Create a dev cluster that fits the shape in the cluster directory, and stop it at the end");
  add_number(app, "--fullness", options.fullness, kMinFullness, kMaxFullness,
             "Largest fraction of a store that is live data")
      ->default_str("")
      ->needs("--dev-up");
  app.add_option("--dev-argument", options.arguments, "Added to `remora dev init`")
      ->needs("--dev-up");
}

void add_scenario_options(CLI::App& app, DrainOptions& options, SessionOptions& session) {
  Shape& shape = options.shape;
  const auto select_shape = [&options](const std::string& name) {
    options.shape = get_named_shapes().at(name);
    options.is_aging_stores = true;
    options.concurrent_migration_count = kShapeMigrationCount;
  };
  // Options are applied in the order of their definition, so all others override this one.
  app.add_option_function<std::string>("--shape", select_shape,
                                       "Sets the defaults of the other options")
      ->check(CLI::IsMember(get_named_shapes()));
  add_number(app, "--scale", shape.scale, kMinScale, kMaxScale, "Multiplies all sizes and rates");
  add_number(app, "--databases", shape.database_count, 1, kMaxNeighbourCount,
             "Databases, each with the whole workload and a thread");
  add_number(app, "--concurrent-migrations", options.concurrent_migration_count, 1, kMaxCount,
             "VMs that migrate at once");
  add_choice(app, "--age-stores", options.is_aging_stores, {{"on", true}, {"off", false}},
             "Fill the stores with garbage first, so that they are cleaning");
  add_dev_cluster_options(app, options.dev_cluster);
  add_instance_options(app, shape, options.warm_up, session);
  add_migration_options(app, options.migration);
  add_seconds_option(app, "--duration", options.duration, "Length of the phases before and after");
  app.add_option("--destination", options.destination, "Host that the database moves to");
  app.add_flag("--interactive", options.is_interactive,
               "Before each step, print its name and take commands from stdin");
  add_number(app, "--neighbours", shape.neighbour_count, 0, kMaxNeighbourCount,
             "Neighbour volumes on the source, and on the destination");
  add_size(app, "--neighbour-size", shape.neighbour_size_bytes, "Size of a neighbour volume");
  add_number(app, "--neighbour-rate", shape.neighbour_rate, 1, kMaxRate,
             "Writes, and reads, per second of a neighbour");
}

void add_scenario_options(CLI::App& app, MigrateOptions& options, SessionOptions& session) {
  add_instance_options(app, options, options.warm_up, session);
  add_migration_options(app, options.migration);
  add_number(app, "--count", options.migration_count, 1, kMaxCount, "Number of migrations");
  add_number(app, "--vms", options.vm_count, 1, kMaxNeighbourCount,
             "VMs that move together, each with the whole workload");
  add_seconds_option(app, "--interval", options.interval, "Time between migrations");
  app.add_option("--hosts", options.hosts, "Hosts to visit in a cycle (default: all)")
      ->delimiter(',');
}

void add_scenario_options(CLI::App& app, FaultOptions& options, SessionOptions& session) {
  add_scenario_options(app, options.drain, session);
  app.remove_option(app.get_option("--destination"));
  app.remove_option(app.get_option("--interactive"));
  app.get_option("--duration")->description("Length of the phases without and with the fault");
  app.get_option("--shape")
      ->description("Inject each fault during a drain of this shape")
      ->each([&options](const std::string&) {
        options.has_shape = true;
        options.drain.duration = kShapeFaultDuration;
        options.drain.dev_cluster.fullness = kShapeFaultFullness;
      });
  for (const char* name :
       {"--scale", "--databases", "--concurrent-migrations", "--age-stores", "--dev-up", "--mode",
        "--memory-copy-time", "--neighbours", "--neighbour-size", "--neighbour-rate"}) {
    app.get_option(name)->needs("--shape");
  }
  add_seconds_option(app, "--absence", options.absence, "Downtime in member-return");
  app.add_option("--faults", options.fault_names, "Faults to inject (default: all)")
      ->delimiter(',');
}

void add_scenario_options(CLI::App& app, MaintenanceOptions& options, SessionOptions& session) {
  add_instance_options(app, options, options.warm_up, session);
  add_migration_options(app, options.migration);
  add_seconds_option(app, "--duration", options.duration, "Length of the phases before and after");
  app.add_option("--method", options.orchestrator.method, "How a host is prepared for its reboot")
      ->check(CLI::IsMember(kPatchMethods))
      ->capture_default_str();
  add_number(app, "--batch-size", options.orchestrator.batch_size, 1, kMaxCount,
             "Hosts that are patched at once");
  app.add_option("--hosts", options.orchestrator.hosts, "Hosts to patch (default: all)")
      ->delimiter(',');
  add_seconds_option(app, "--reboot-time", options.reboot_time, "Downtime of a patched host");
  add_number(app, "--volumes-per-host", options.volumes_per_host, 1, kMaxNeighbourCount,
             "VMs on each of those hosts");
  add_size(app, "--neighbour-size", options.neighbour_size_bytes, "Size of a neighbour volume");
  add_number(app, "--neighbour-rate", options.neighbour_rate, 1, kMaxRate,
             "Writes, and reads, per second of a host's busiest neighbour");
}

template <class Options>
void add_scenario(CLI::App& root, Invocation& invocation, const std::string& name,
                  absl::Status (*run)(Session&, const Options&), const std::string& description) {
  const auto options = std::make_shared<Options>();
  CLI::App* app = root.add_subcommand(name, description);
  add_scenario_options(*app, *options, invocation.session);
  add_common_options(*app, invocation);
  app->callback([&invocation, name, run, options] {
    invocation.scenario_name = name;
    invocation.run_scenario = [run, options](Session& session) { return run(session, *options); };
  });
}

}  // namespace

std::variant<Invocation, ExitStatus> parse_command_line(int argument_count,
                                                        const char* const* arguments) {
  Invocation invocation;
  invocation.session.cli_path = get_sibling_program("remora");
  invocation.session.is_polling = count_usable_cores() >= kMinCoreCountForPolling;

  CLI::App app("Acts as a VM on a remora cluster: measures latency and checks every read.",
               "remora-bench");
  app.require_subcommand(1);
  add_scenario(app, invocation, "load", run_load, "Run a workload; overwrites the volume");
  add_scenario(app, invocation, "verify", run_verify, "Compare a volume with a state file");
  add_scenario(app, invocation, "drain", run_drain, "Drain a host and migrate its VMs under load");
  add_scenario(app, invocation, "migrate", run_migrate, "Migrate a VM repeatedly under load");
  add_scenario(app, invocation, "fault", run_faults, "Fail hosts of a dev cluster under load");
  add_scenario(app, invocation, "maintenance", run_maintenance,
               "Patch the hosts of a dev cluster with `remora host patch`, under load");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kOtherFailure;
  }
  return invocation;
}

}  // namespace remora::bench
