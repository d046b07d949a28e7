// The `remora cluster` commands, which work in the administrator's directory. It holds the
// authority's key and every certificate and key that was issued. See docs/deployment.md.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"
#include "os/command_output.h"

namespace remora::cli {

// Each command uses the fields that its options set.
struct ClusterArguments {
  ClusterConfig config;
  std::string name;
  PeerRole role = PeerRole::kNone;
  std::string output_directory;
  std::chrono::seconds validity = kDefaultCertificateValidity;
  std::vector<std::string> names;  // Of certificates.
};

// For the name of a host or a client.
absl::Status validate_certificate_name(const std::string& name);

CommandResult create_cluster(const std::filesystem::path& path, const ClusterArguments& arguments);

// These copy the authority's certificate, the subject's certificates and keys, and the endpoints to
// the output directory. A subject that exists keeps its key and is renewed. Those for a daemon
// first give it access to etcd, which must be running.
CommandResult issue_etcd(const std::filesystem::path& path, const ClusterArguments& arguments);
CommandResult issue_placement(const std::filesystem::path& path, const ClusterArguments& arguments);
CommandResult issue_host(const std::filesystem::path& path, const ClusterArguments& arguments);
CommandResult issue_client(const std::filesystem::path& path, const ClusterArguments& arguments);

CommandResult restore_etcd_access(const std::filesystem::path& path,
                                  const ClusterArguments& arguments);

// These two also work in a dev cluster's directory, and the first in any cluster directory.
CommandResult list_certificates(const std::filesystem::path& path);
CommandResult renew_certificates(const std::filesystem::path& path,
                                 const ClusterArguments& arguments);

}  // namespace remora::cli
