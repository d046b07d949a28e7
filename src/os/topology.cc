#include "os/topology.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>

namespace remora {
namespace {

namespace fs = std::filesystem;

// A PCI device is an ancestor of its disks and interfaces.
CoreSet read_ancestor_cores(const fs::path& device) {
  std::error_code error;
  for (fs::path path = canonical(device, error); path.has_relative_path();
       path = path.parent_path()) {
    if (CoreSet cores = read_core_file(path / "local_cpulist"); !cores.empty()) return cores;
  }
  return {};
}

}  // namespace

CoreSet read_online_cores() { return read_core_file("/sys/devices/system/cpu/online"); }

fs::path find_disk_device(const fs::path& path) {
  struct stat attributes{};
  stat(path.c_str(), &attributes);  // After an error, the result names no device.
  const dev_t device = S_ISBLK(attributes.st_mode) ? attributes.st_rdev : attributes.st_dev;
  return fmt::format("dev/block/{}:{}", major(device), minor(device));
}

fs::path find_network_device(const std::string& ip) {
  std::string name;
  ifaddrs* interfaces = nullptr;
  getifaddrs(&interfaces);  // After an error, the list is empty.
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> text{};
    if (entry->ifa_addr != nullptr &&
        getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), text.data(), text.size(), nullptr, 0,
                    NI_NUMERICHOST) == 0 &&
        ip == text.data()) {
      name = entry->ifa_name;
    }
  }
  freeifaddrs(interfaces);
  return "class/net/" + name;
}

CoreSet find_local_cores(const std::vector<fs::path>& devices, const fs::path& sysfs_path) {
  CoreSet cores;
  for (std::vector<fs::path> pending = devices; !pending.empty();) {
    const fs::path device = sysfs_path / pending.back();
    pending.pop_back();
    cores.merge(read_ancestor_cores(device));
    std::error_code error;
    for (const fs::path& lower : fs::directory_iterator(device / "slaves", error))
      pending.push_back(lower);
    for (const fs::path& lower : fs::directory_iterator(device, error)) {
      if (lower.filename().native().starts_with("lower_")) pending.push_back(lower);
    }
  }
  return cores;
}

}  // namespace remora
