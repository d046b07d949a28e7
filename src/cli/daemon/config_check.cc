#include "cli/daemon/config_check.h"

#include <fmt/core.h>

#include "base/status_macros.h"
#include "cli/config/daemon_config.h"
#include "reactor/tls_context.h"

namespace remora::cli {
namespace {

absl::Status check_credentials(const DaemonConfig& config, const PeerIdentity& expected) {
  REMORA_RETURN_IF_ERROR(TlsContext::load(config.tls).status());
  REMORA_RETURN_IF_ERROR(TlsContext::load(config.etcd_tls).status());
  for (const std::string& path : config.relayed_client_paths) {
    REMORA_ASSIGN_OR_RETURN(const ClientConfig client, load_relayed_client_config(path));
    REMORA_RETURN_IF_ERROR(TlsContext::load(client.tls).status());
  }
  const std::string& path = config.tls.certificate_path;
  REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity, read_certificate_identity(path));
  if (identity.name == expected.name && identity.role == expected.role) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} names '{}' with role {}, expected '{}' with role {}", path, identity.name,
                  get_role_name(identity.role), expected.name, get_role_name(expected.role)));
}

}  // namespace

absl::Status check_node_config(const std::filesystem::path& config_path) {
  REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path));
  return check_credentials(config.daemon, {config.node.host_name, PeerRole::kHost});
}

absl::Status check_placement_config(const std::filesystem::path& config_path) {
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig config, load_placement_config(config_path));
  return check_credentials(config.daemon, {kPlacementName, PeerRole::kAdministrator});
}

}  // namespace remora::cli
