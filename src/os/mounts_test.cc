#include "os/mounts.h"

#include <gtest/gtest.h>

#include <fstream>

#include "os/temporary_directory.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

class MountsTest : public testing::Test {
 protected:
  // The arguments and the result are relative to `directory`. The result is empty if no mount is
  // absent.
  fs::path find_absent(const char* path, const char* expected, const char* mounted) const {
    for (const auto& [name, mount_point] : {std::pair("fstab", expected), {"mounts", mounted}}) {
      std::ofstream(directory / name) << "# comment\n/dev/a / ext4 defaults 0 0\n/dev/b "
                                      << (directory / mount_point).string() << " xfs nofail 0 0\n";
    }
    return find_absent_mount(directory / path, directory / "fstab", directory / "mounts")
        .value_or(fs::path())
        .lexically_relative(directory);
  }

  const TemporaryDirectory temporary_directory;
  const fs::path directory = temporary_directory.get_path();
};

TEST_F(MountsTest, FindsAListedMountThatIsAbsent) {
  EXPECT_EQ(find_absent("nvme0/store", "nvme0", "nvme1"), "nvme0");
  EXPECT_EQ(find_absent("nvme0", "nvme0/", "nvme1"), "nvme0");
  EXPECT_EQ(find_absent("srv/nvme0/store", "srv/nvme0", "srv"), "srv/nvme0");
  fs::create_directory(directory / "nvme0");
  fs::create_directory_symlink("nvme0", directory / "link");
  EXPECT_EQ(find_absent("link/store", "nvme0", "nvme1"), "nvme0");
}

TEST_F(MountsTest, ResolvesSymbolicLinksInAListedMountPoint) {
  fs::create_directories(directory / "mnt/nvme0");
  fs::create_directory_symlink("mnt", directory / "srv");
  fs::create_directory_symlink("mnt/nvme0", directory / "data");
  EXPECT_EQ(find_absent("srv/nvme0/store", "srv/nvme0", "nvme1"), "mnt/nvme0");
  EXPECT_EQ(find_absent("mnt/nvme0/store", "srv/nvme0", "nvme1"), "mnt/nvme0");
  EXPECT_EQ(find_absent("data/store", "data", "nvme1"), "mnt/nvme0");
  EXPECT_EQ(find_absent("srv/nvme0/store", "srv/nvme0", "mnt/nvme0"), "");
}

TEST_F(MountsTest, FollowsADanglingSymbolicLinkIntoAnAbsentMount) {
  fs::create_directory(directory / "nvme0");
  fs::create_directory_symlink("nvme0/store/", directory / "data");
  fs::create_directory_symlink(directory / "data", directory / "indirect");
  EXPECT_EQ(find_absent("data/map", "nvme0", "nvme1"), "nvme0");
  EXPECT_EQ(find_absent("indirect/map", "nvme0", "nvme1"), "nvme0");
  EXPECT_EQ(find_absent("data/map", "nvme0", "nvme0"), "");
}

TEST_F(MountsTest, IgnoresMountsThatArePresentOrDoNotHoldThePath) {
  EXPECT_EQ(find_absent("nvme0/store", "nvme0/", "nvme0"), "");
  EXPECT_EQ(find_absent("nvme01/store", "nvme0", "nvme1"), "");
  EXPECT_EQ(find_absent("srv/nvme0/store", "srv", "srv/nvme0"), "");
  EXPECT_EQ(find_absent_mount(directory, directory / "absent"), std::nullopt);
}

}  // namespace
}  // namespace remora
