// The `remora cluster` commands, which work in the administrator's directory. It holds the
// authority's key and the newest certificate and key of each name. See docs/deployment.md.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_directory.h"
#include "os/command_output.h"

namespace remora::setup {

// Each command uses the fields that its options set.
struct ClusterArguments {
  ClusterConfig config;
  std::string name;
  PeerRole role = PeerRole::kNone;
  std::string output_directory;
  std::optional<std::chrono::seconds> validity;
  std::vector<std::string> names;  // Of certificates.
  std::string credentials_directory;
  bool keeps_newest = false;
  bool is_forced = false;
};

// For the name of a host or a client.
absl::Status validate_certificate_name(const std::string& name);

CommandResult create_cluster(const std::filesystem::path& path, const ClusterArguments& arguments);

// These copy the authority's certificate, the subject's certificates and keys, and the endpoints to
// the output directory. A subject that exists gets a new key. Those for a daemon
// first give it access to etcd, which must be running.
CommandResult issue_etcd(const std::filesystem::path& path, const ClusterArguments& arguments);
CommandResult issue_placement(const std::filesystem::path& path, const ClusterArguments& arguments);
CommandResult issue_host(const std::filesystem::path& path, const ClusterArguments& arguments);
CommandResult issue_client(const std::filesystem::path& path, const ClusterArguments& arguments);

CommandResult restore_etcd_access(const std::filesystem::path& path,
                                  const ClusterArguments& arguments);

CommandResult renew_certificates(const std::filesystem::path& path,
                                 const ClusterArguments& arguments);
CommandResult export_credentials(const std::filesystem::path& path,
                                 const ClusterArguments& arguments);

// These work in any cluster directory.
CommandResult list_certificates(const std::filesystem::path& path);
CommandResult describe_certificates(const ClusterDirectory& directory,
                                    const std::vector<std::string>& names);

}  // namespace remora::setup
