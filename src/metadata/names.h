// Names of volumes, snapshots and hosts: 1 to 63 letters, digits, '.', '_' and '-', of which the
// first is a letter or digit. They are used unescaped in keys, paths and certificates.
#pragma once

#include <absl/status/status.h>

#include <string_view>

namespace remora::metadata {

// The name in the placement service's certificate.
inline constexpr const char* kPlacementName = "placement";
// Follows a host's name in that of the certificate with which it relays commands.
inline constexpr std::string_view kHypervisorSuffix = ".hypervisor";

// Fail with kInvalidArgument and a message that states the rule.
absl::Status validate_volume_name(std::string_view name);
absl::Status validate_snapshot_name(std::string_view name);
absl::Status validate_host_name(std::string_view name);

}  // namespace remora::metadata
