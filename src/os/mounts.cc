#include "os/mounts.h"

#include <mntent.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <memory>
#include <set>

#include "os/system_error.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

dev_t get_device_number(const fs::path& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) {
    throw fs::filesystem_error("cannot stat", path, {errno, std::generic_category()});
  }
  return attributes.st_dev;
}

// Each ends with a separator. Resolving them would block on any unrelated file system that hangs.
std::set<fs::path> list_mount_points(const fs::path& table_path) {
  std::set<fs::path> mount_points;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent(table_path.c_str(), "re"),
                                                          endmntent);
  if (!table && is_resource_shortage(errno)) {
    throw fs::filesystem_error("cannot open", table_path, {errno, std::generic_category()});
  }
  mntent entry{};
  std::array<char, size_t{2} * PATH_MAX> line{};
  while (table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr) {
    mount_points.insert((fs::path(entry.mnt_dir) / "").lexically_normal());
  }
  return mount_points;
}

// Unlike fs::weakly_canonical(), also follows a symbolic link whose target does not exist.
fs::path resolve_path(const fs::path& path, int max_link_count = 40) {
  fs::path resolved;
  for (const fs::path& name : fs::weakly_canonical(path)) {
    resolved /= name;
    if (max_link_count > 0 && fs::is_symlink(resolved)) {
      resolved =
          resolve_path(resolved.parent_path() / fs::read_symlink(resolved), max_link_count - 1);
    }
  }
  return resolved;
}

// mount(8) follows symbolic links, and the kernel lists the result. Resolves only the entries that
// are not `mounted` and are named like a directory of `path`, because others may hang.
std::set<fs::path> resolve_mount_points(const std::set<fs::path>& expected,
                                        const std::set<fs::path>& mounted, const fs::path& path) {
  std::set<fs::path> names(path.begin(), path.end());
  for (const fs::path& name : resolve_path(path)) names.insert(name);
  std::set<fs::path> resolved = expected;
  for (const fs::path& entry : expected) {
    if (mounted.contains(entry) || !names.contains(entry.parent_path().filename())) continue;
    std::error_code error;
    const fs::path target = fs::weakly_canonical(entry, error);
    if (!error) resolved.insert(target / "");
  }
  return resolved;
}

}  // namespace

fs::path find_mount_point(fs::path path) {
  while (!fs::exists(path)) path = path.parent_path();
  path = fs::canonical(path);
  while (path.has_relative_path() &&
         get_device_number(path.parent_path()) == get_device_number(path)) {
    path = path.parent_path();
  }
  return path;
}

std::optional<fs::path> find_absent_mount(const fs::path& path, const fs::path& expected_table,
                                          const fs::path& mounted_table) {
  const std::set<fs::path> mounted = list_mount_points(mounted_table);
  const std::set<fs::path> expected =
      resolve_mount_points(list_mount_points(expected_table), mounted, path);
  for (fs::path ancestor = resolve_path(path); ancestor.has_relative_path();
       ancestor = ancestor.parent_path()) {
    if (mounted.contains(ancestor / "")) break;
    if (expected.contains(ancestor / "")) return ancestor;
  }
  return std::nullopt;
}

}  // namespace remora
