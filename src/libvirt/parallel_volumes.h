#pragma once

#include <functional>
#include <set>

#include "client/placement_client.h"

namespace remora::libvirt {

using VolumeAction = std::function<absl::Status(PlacementClient&, const std::string& volume)>;

// Runs `action` for all volumes at once, each on its own thread with its own client. Waits for all,
// and returns the error of the first volume that has one.
absl::Status run_for_each_volume(const std::filesystem::path& cluster_directory,
                                 const std::set<std::string>& volumes, const VolumeAction& action);

}  // namespace remora::libvirt
