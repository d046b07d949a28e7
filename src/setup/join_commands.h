// The `remora join` commands, which turn issued credentials into a machine's configuration.
#pragma once

#include <filesystem>
#include <string>

#include "config/config_templates.h"
#include "os/command_output.h"

namespace remora::setup {

inline constexpr const char* kEtcdConfigName = "etcd.env";

// Each command uses the fields that its options set.
struct JoinArguments {
  std::string credentials_directory;
  std::string address;
  std::string http_address;  // Empty selects the default.
  std::string user;          // Empty selects the user of the daemon's systemd unit.
  TlsFiles etcd_tls;         // Only the certificate and the key, or neither.
  std::string etcd_data_directory = "/var/lib/remora/etcd";
  std::string runtime_directory = "/run/remora";
  double max_overcommit = 1;
  HostSettings host;  // Without the name, the address and the socket directory.
};

// Fails if `target` holds an authority, or the certificates of another cluster than `source`.
absl::Status check_credentials_target(const ClusterDirectory& source,
                                      const ClusterDirectory& target);
// Fails, with `advice` in the message, unless each side's authorities accept the other's
// certificate, and `exported` adds no authority that a rotation has retired.
absl::Status check_mutual_trust(const TlsFiles& installed, const TlsFiles& exported,
                                std::string_view advice);

// Each adds one daemon's files to `directory`, and starts nothing. Keys and data directories then
// belong to the daemon's user alone, and everything else is readable by all. The daemon's
// configuration is written last and never overwritten, so a failed command can be repeated.
CommandResult join_etcd(const std::filesystem::path& directory, const JoinArguments& arguments);
CommandResult join_placement(const std::filesystem::path& directory,
                             const JoinArguments& arguments);
CommandResult join_host(const std::filesystem::path& directory, const JoinArguments& arguments);

}  // namespace remora::setup
