#include "libvirt/qemu_command_line.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <filesystem>
#include <vector>

#include "os/files.h"

namespace remora::libvirt {

absl::StatusOr<QemuCommandLine> read_qemu_command_line(const std::string& domain_uuid,
                                                       pid_t expected_pid) {
  std::vector<QemuCommandLine> matches;
  for (const std::filesystem::path& directory : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(directory.filename().string(), &pid)) continue;
    if (expected_pid != 0 && pid != expected_pid) continue;
    const std::string arguments = read_file(directory / "cmdline").value_or("");
    if (absl::StrContains(arguments, fmt::format("{0}-uuid{0}{1}{0}", '\0', domain_uuid)))
      matches.push_back({pid, absl::StrContains(arguments, fmt::format("{0}-incoming{0}", '\0'))});
  }
  if (matches.size() == 1) return matches.front();
  return absl::NotFoundError(
      fmt::format("{} processes have `-uuid {}`, expected 1", matches.size(), domain_uuid));
}

}  // namespace remora::libvirt
