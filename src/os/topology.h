// The NUMA nodes of cores, disks and network interfaces, from sysfs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/core_set.h"

namespace remora {

CoreSet read_online_cores();

// Each returns a directory relative to sysfs, which need not exist.
// `path` is a block device, or any other file on one.
std::filesystem::path find_disk_device(const std::filesystem::path& path);
std::filesystem::path find_network_device(const std::string& ip);

// Returns the cores of the NUMA nodes of `devices`, and of the devices below a stacked one, such as
// a bond or a logical volume. Empty if none of them has a node.
CoreSet find_local_cores(const std::vector<std::filesystem::path>& devices,
                         const std::filesystem::path& sysfs_path = "/sys");

}  // namespace remora
