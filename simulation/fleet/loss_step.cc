#include "simulation/fleet/steps.h"

namespace remora::fleet {

// Each loss has its own victims: a device of host0, host1, or the domain of host2.
absl::StatusOr<Report> run_loss_step(Loss loss, Testbed& testbed) {
  DataModel& data = testbed.fleet.get_data();
  if (loss == Loss::kDevice) data.fail_store(data.get_hosts().at("host0").stores.front());
  std::vector<std::string> guests;
  std::vector<std::string> survivors;
  for (const auto& [name, host] : data.get_hosts()) {
    if (!host.is_online) continue;
    if ((loss == Loss::kHost && name == "host1") ||
        (loss == Loss::kDomain && host.domain == data.get_hosts().at("host2").domain)) {
      std::ranges::copy(testbed.fleet.list_guests(name), std::back_inserter(guests));
      testbed.stop_host(name);
    } else {
      survivors.push_back(name);
    }
  }
  const auto has_all_copies = [&](VolumeId volume) {
    return data.count_replicas(*data.find_record(volume), &ModelledReplica::is_online_copy) >=
           kCopyCount;
  };
  std::vector<VolumeId> degraded_volumes(data.get_volumes().begin(), data.get_volumes().end());
  std::erase_if(degraded_volumes, has_all_copies);
  Report report = {{"degraded_volume_count", degraded_volumes.size()},
                   {"restarted_guest_count", guests.size()}};
  for (size_t index = 0; index < guests.size(); ++index) {
    REMORA_RETURN_IF_ERROR(
        testbed.attach_volume(guests[index], survivors[index % survivors.size()]));
  }
  REMORA_RETURN_IF_ERROR(testbed.run_until([&] {
    while (!degraded_volumes.empty() && has_all_copies(degraded_volumes.back())) {
      degraded_volumes.pop_back();
    }
    return degraded_volumes.empty()
               ? absl::OkStatus()
               : absl::UnavailableError("a volume has fewer than three copies");
  }));
  return report;
}

}  // namespace remora::fleet
