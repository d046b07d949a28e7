// Which file system a path is on, and which one it should be on. These functions block, and throw
// std::filesystem::filesystem_error. A path need not exist.
#pragma once

#include <filesystem>
#include <optional>

namespace remora {

std::filesystem::path find_mount_point(std::filesystem::path path);

// Returns a mount point of `expected_table` that is between `path` and the nearest one of
// `mounted_table`. Both have the format of fstab(5). A table that cannot be opened lists nothing,
// unless the cause is a shortage of descriptors or memory.
std::optional<std::filesystem::path> find_absent_mount(
    const std::filesystem::path& path, const std::filesystem::path& expected_table = "/etc/fstab",
    const std::filesystem::path& mounted_table = "/proc/self/mounts");

}  // namespace remora
