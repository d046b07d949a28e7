#include "libvirt/parallel_volumes.h"

#include <future>

namespace remora::libvirt {

absl::Status run_for_each_volume(const std::filesystem::path& cluster_directory,
                                 const std::set<std::string>& volumes, const VolumeAction& action) {
  const auto run_action = [&](const std::string& volume) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(PlacementClient client, PlacementClient::create(cluster_directory));
    return action(client, volume);
  };
  std::vector<std::future<absl::Status>> results;
  results.reserve(volumes.size());
  for (const std::string& volume : volumes) {
    results.push_back(std::async(std::launch::async, run_action, volume));
  }
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

}  // namespace remora::libvirt
