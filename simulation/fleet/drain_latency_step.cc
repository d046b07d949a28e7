#include <array>
#include <optional>
#include <random>

#include "simulation/fleet/latency_probe.h"
#include "simulation/fleet/steps.h"

namespace remora::fleet {
namespace {

// From each host. The first minutes of a drain have the most steps.
constexpr size_t kMigrationCount = 20;
constexpr const char* kWaitSeconds = "120";
// Migrations use each in turn. Null is an RPC on an open connection.
constexpr std::array<std::optional<Transport>, 3> kTransports = {
    Transport::kTls, Transport::kCommandSocket, std::nullopt};

class DrainLatencyStep {
 public:
  DrainLatencyStep(Testbed& testbed, int first_domain)
      : testbed_(testbed),
        options_(testbed.get_options()),
        cli_(testbed.get_control_plane().get_cli()),
        destinations_(make_host_names(options_)) {
    // As in a patch cycle, a batch takes whole domains.
    for (int offset = 0; offset < options_.domain_count; ++offset) {
      const int domain = (first_domain + offset) % options_.domain_count;
      for (const std::string& host : list_domain_hosts(options_, domain)) {
        if (std::ssize(sources_) == options_.orchestrator.batch_size) return;
        sources_.push_back(host);
        std::erase(destinations_, host);
      }
    }
  }

  absl::StatusOr<Json> run() {
    if (destinations_.empty())
      return absl::InvalidArgumentError("--batch-size is not below --hosts");
    set_acceleration(1);
    const auto evacuate_hosts = [this](LatencyProbe& probe) {
      return run_concurrently(sources_.size(),
                              [&](size_t index) { return evacuate_host(index, probe); });
    };
    REMORA_ASSIGN_OR_RETURN(Json report, observe_control_plane(testbed_, evacuate_hosts));
    set_acceleration(options_.acceleration);
    for (const std::string& host : sources_) {
      REMORA_RETURN_IF_ERROR(cli_.run_command({"host", "undrain", host}));
    }
    REMORA_RETURN_IF_ERROR(testbed_.wait_until_converged().status());
    return report;
  }

 private:
  void set_acceleration(double acceleration) {
    testbed_.get_hosts().call(
        [&](SimulatedFleet& fleet) { fleet.get_data().set_rates(get_data_rates(acceleration)); });
  }

  absl::Status evacuate_host(size_t index, LatencyProbe& probe) {
    const std::string& host = sources_[index];
    std::vector<std::string> volumes =
        testbed_.get_hosts().call([&](SimulatedFleet& fleet) { return fleet.list_guests(host); });
    volumes.resize(std::min(volumes.size(), kMigrationCount));
    REMORA_ASSIGN_OR_RETURN(cli::PlacementClient client,
                            testbed_.get_control_plane().connect_client());
    REMORA_RETURN_IF_ERROR(client.find_leader());
    std::mt19937_64 random(options_.seed + index);
    REMORA_RETURN_IF_ERROR(cli_.run_command({"host", "drain", host}));
    REMORA_RETURN_IF_ERROR(testbed_.sleep_for(kMemoryCopyTime * index / sources_.size()));
    // Only its polls matter: it times out, because guests remain.
    const std::jthread waiter([&] {
      cli_.run_command({"host", "drain", host, "--wait", "--timeout", kWaitSeconds}).IgnoreError();
    });
    size_t sample_index = index;
    for (const std::string& volume : volumes) {
      const std::string& destination = destinations_[random() % destinations_.size()];
      const std::optional<Transport> transport = kTransports[sample_index++ % kTransports.size()];
      REMORA_RETURN_IF_ERROR(
          transport ? migrate_by_cli(probe, *transport, volume, destination)
                    : probe.measure_migration(client, volume, destination, kMemoryCopyTime));
    }
    return absl::OkStatus();
  }

  absl::Status migrate_by_cli(LatencyProbe& probe, Transport transport, const std::string& volume,
                              const std::string& destination) {
    REMORA_RETURN_IF_ERROR(probe.measure_command(
        "prepare", transport, {"volume", "prepare-migration", volume, "--to", destination}));
    REMORA_RETURN_IF_ERROR(testbed_.sleep_for(kMemoryCopyTime));
    return probe.measure_command("migrate", transport,
                                 {"volume", "migrate", volume, "--to", destination});
  }

  Testbed& testbed_;
  const FleetOptions& options_;
  const bench::Cluster& cli_;
  std::vector<std::string> sources_;
  std::vector<std::string> destinations_;
};

}  // namespace

absl::StatusOr<Json> run_drain_latency_step(Testbed& testbed, int first_domain) {
  return DrainLatencyStep(testbed, first_domain).run();
}

}  // namespace remora::fleet
