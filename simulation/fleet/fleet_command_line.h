#pragma once

#include <CLI/CLI.hpp>

#include "simulation/fleet/options.h"

namespace remora::fleet {

// The options that describe the fleet, whichever clock it runs on.
inline void add_fleet_options(CLI::App& app, FleetOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", options.host_count)->check(CLI::Range(10, 2000));
  // Five members need five domains.
  app.add_option("--domains", options.domain_count)->check(CLI::Range(5, 1000));
  app.add_option("--volumes-per-host", options.volumes_per_host, "Above 48, they share 48 VMs")
      ->check(CLI::Range(8, 200));
  app.add_option("--copy-rate", options.copy_mib_per_second, "MiB/s into and out of each host")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--seed", options.seed, "Of the volume sizes");
}

}  // namespace remora::fleet
