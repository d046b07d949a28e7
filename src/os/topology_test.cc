#include "os/topology.h"

#include <gtest/gtest.h>

#include <fstream>

#include "os/temporary_directory.h"

namespace remora {
namespace {

TEST(TopologyTest, FindsTheInterfaceOfAnIp) {
  EXPECT_EQ(find_network_device("127.0.0.1"), "class/net/lo");
}

TEST(TopologyTest, FollowsStackedDevicesToTheirPciDevices) {
  const TemporaryDirectory sysfs;
  const auto create_link = [&](const char* path, const char* target) {
    create_directories(sysfs.get_path() / target);
    create_directories((sysfs.get_path() / path).parent_path());
    create_directory_symlink(sysfs.get_path() / target, sysfs.get_path() / path);
  };
  create_link("class/net/bond0", "devices/virtual/net/bond0");
  create_link("class/net/bond0/lower_eth0", "devices/pci0/net/eth0");
  create_link("dev/block/253:0", "devices/virtual/block/dm-0");
  create_link("dev/block/253:0/slaves/nvme0n1p1", "devices/pci1/nvme/nvme0/nvme0n1/nvme0n1p1");
  std::ofstream(sysfs.get_path() / "devices/pci0/local_cpulist") << "0-1\n";
  std::ofstream(sysfs.get_path() / "devices/pci1/local_cpulist") << "2,4\n";

  EXPECT_EQ(find_local_cores({"class/net/bond0"}, sysfs.get_path()), CoreSet({0, 1}));
  EXPECT_EQ(find_local_cores({"dev/block/0:9", "dev/block/253:0"}, sysfs.get_path()),
            CoreSet({2, 4}));
  EXPECT_EQ(find_local_cores({"class/net/"}, sysfs.get_path()), CoreSet());
}

}  // namespace
}  // namespace remora
