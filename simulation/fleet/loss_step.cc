#include "simulation/fleet/steps.h"

namespace remora::fleet {
namespace {

// Each loss has its own victims: a device of host0, host1, or the domain of host2.
std::vector<std::string> list_lost_hosts(const FleetOptions& options, Loss loss) {
  if (loss == Loss::kDevice) return {};
  if (loss == Loss::kHost) return {make_host_names(options)[1]};
  return list_domain_hosts(options, 2);
}

// Spreads the guests of `lost_hosts` evenly over the other hosts.
std::vector<proto::AttachVolumeRequest> plan_restarts(SimulatedFleet& fleet,
                                                      const std::vector<std::string>& lost_hosts) {
  std::vector<std::string> other_hosts;
  for (const auto& [name, host] : fleet.get_data().get_hosts()) {
    if (host.is_online && std::ranges::count(lost_hosts, name) == 0) other_hosts.push_back(name);
  }
  std::vector<proto::AttachVolumeRequest> requests;
  for (const std::string& host : lost_hosts) {
    for (const std::string& volume : fleet.list_guests(host)) {
      proto::AttachVolumeRequest& request = requests.emplace_back();
      request.set_name(volume);
      request.set_host(other_hosts[requests.size() % other_hosts.size()]);
      request.set_is_forced(true);
    }
  }
  return requests;
}

void erase_repaired_volumes(const DataModel& data, std::set<VolumeId>& volumes) {
  std::erase_if(volumes, [&](VolumeId volume) {
    return data.count_replicas(*data.find_record(volume), &ModelledReplica::is_online_copy) >=
           kCopyCount;
  });
}

}  // namespace

absl::StatusOr<Json> run_loss_step(Testbed& testbed, Loss loss) {
  const FleetOptions& options = testbed.get_options();
  HostThread& hosts = testbed.get_hosts();
  const std::vector<std::string> lost_hosts = list_lost_hosts(options, loss);
  const auto restarts = hosts.call([&](auto& fleet) { return plan_restarts(fleet, lost_hosts); });
  const uint64_t initial_bytes = testbed.get_copied_bytes();
  const Clock::time_point loss_time = Clock::now();
  for (const std::string& host : lost_hosts) hosts.stop_host(host);
  std::set<VolumeId> degraded_volumes = hosts.call([&](SimulatedFleet& fleet) {
    DataModel& data = fleet.get_data();
    if (loss == Loss::kDevice) data.fail_store(data.get_hosts().at("host0").stores.front());
    std::set<VolumeId> volumes = data.get_volumes();
    erase_repaired_volumes(data, volumes);
    return volumes;
  });
  Json report = {{"degraded_volume_count", degraded_volumes.size()},
                 {"restarted_guest_count", restarts.size()}};

  REMORA_RETURN_IF_ERROR(testbed.attach_volumes(restarts));
  REMORA_RETURN_IF_ERROR(testbed.wait_until([&] {
    hosts.call([&](auto& fleet) { erase_repaired_volumes(fleet.get_data(), degraded_volumes); });
    if (degraded_volumes.empty()) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("{} volumes have fewer than three copies", degraded_volumes.size()));
  }));
  report.update({{"repaired_hours", options.convert_to_modelled_hours(Clock::now() - loss_time)},
                 {"repaired_tib", convert_to_tib(testbed.get_copied_bytes() - initial_bytes)}});

  REMORA_ASSIGN_OR_RETURN(const Clock::time_point end_time, testbed.wait_until_converged());
  report.update({{"converged_hours", options.convert_to_modelled_hours(end_time - loss_time)},
                 {"converged_tib", convert_to_tib(testbed.get_copied_bytes() - initial_bytes)}});
  return report;
}

}  // namespace remora::fleet
