// The parts of the benchmark rig that must be fast. bench/real runs them; see docs/bench.md.
#include <CLI/CLI.hpp>
#include <iostream>

#include "bench/rig/device_server.h"
#include "bench/rig/floor_probe.h"

int main(int argument_count, char** arguments) try {
  CLI::App app("The devices and the floor probe of `python3 -m bench.real`.", "remora-rig");
  app.require_subcommand(1);
  absl::Status status;

  remora::bench::DeviceOptions device_options;
  CLI::App* devices = app.add_subcommand("devices", "Serve flash file systems until stdin ends");
  devices->add_option("--mount", device_options.mounts, "A directory and its size in bytes")
      ->required();
  devices->add_option("--core", device_options.core, "Core of the polling thread")->required();
  devices->add_option("--delays", device_options.has_delays, "`off` disables the flash model");
  devices->callback([&] { status = serve_devices(device_options); });

  remora::bench::FloorOptions floor_options;
  CLI::App* member = app.add_subcommand("floor-member", "Acknowledge the records of one owner");
  member->add_option("--listen", floor_options.listen_address, "IP:PORT")->required();
  member->callback([&] { status = run_floor_member(floor_options); });
  CLI::App* owner = app.add_subcommand("floor-owner", "Measure the latency of replicated writes");
  owner->add_option("--member", floor_options.member_addresses, "IP:PORT of each member");
  owner->add_option("--write-rate", floor_options.write_rate, "Writes per second")
      ->check(CLI::Range(1.0, 1e6));
  owner->add_option("--duration", floor_options.duration_s, "Seconds")->check(CLI::Range(0.1, 1e6));
  owner->callback([&] { status = run_floor_owner(floor_options); });
  for (CLI::App* command : {member, owner}) {
    command->add_option("--log", floor_options.log_path, "A new file on the device to measure");
  }

  CLI11_PARSE(app, argument_count, arguments);
  if (!status.ok()) std::cerr << "error: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
