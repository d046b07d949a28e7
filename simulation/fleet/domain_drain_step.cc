#include "simulation/fleet/steps.h"

namespace remora::fleet {

absl::StatusOr<Report> run_domain_drain_step(Testbed& testbed) {
  const DataModel& data = testbed.fleet.get_data();
  std::vector<std::string> sources;
  std::vector<std::string> targets;
  std::vector<std::string> guests;
  double total_speed = 0;
  double drained_bytes = 0;
  for (const auto& [name, host] : data.get_hosts()) {
    if (host.domain != data.get_hosts().at("host0").domain) {
      targets.push_back(name);
      total_speed += host.receive_speed;
      continue;
    }
    sources.push_back(name);
    std::ranges::copy(testbed.fleet.list_guests(name), std::back_inserter(guests));
    for (const StoreId store : host.stores) drained_bytes += data.get_store(store).live_bytes;
    REMORA_RETURN_IF_ERROR(testbed.set_host_draining(name, true));
  }
  // A guest's local copy cannot avoid a slow host.
  std::erase_if(targets,
                [&](const auto& name) { return data.get_hosts().at(name).receive_speed < 1; });
  if (targets.empty()) return absl::InvalidArgumentError("every other host is slow");
  for (size_t index = 0; index < guests.size(); ++index)
    REMORA_RETURN_IF_ERROR(testbed.migrate_volume(guests[index], targets[index % targets.size()]));
  REMORA_RETURN_IF_ERROR(testbed.run_until([&] {
    const auto is_empty = [&](const auto& name) {
      return data.get_hosts().at(name).replicas.empty();
    };
    return std::ranges::all_of(sources, is_empty)
               ? absl::OkStatus()
               : absl::UnavailableError("the drain has not ended");
  }));
  for (const std::string& name : sources)
    REMORA_RETURN_IF_ERROR(testbed.set_host_draining(name, false));
  const double total_rate = total_speed * testbed.get_options().copy_mib_per_second * kMiB;
  return Report{{"bound_hours", drained_bytes / total_rate / convert_to_seconds(1h)}};
}

}  // namespace remora::fleet
