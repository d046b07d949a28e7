#include "daemon/config_check.h"

#include <fmt/core.h>

#include "base/status_macros.h"
#include "base/thread_cores.h"
#include "config/addresses.h"
#include "daemon/file_data_directory.h"
#include "tls/revocation_list.h"
#include "tls/tls_context.h"

namespace remora {
namespace {

absl::Status check_tls_files(const TlsFiles& files) {
  REMORA_RETURN_IF_ERROR(TlsContext::load(files).status());
  return read_revoked_keys(files.ca_path).status();
}

absl::Status check_credentials(const DaemonConfig& config, const PeerIdentity& expected) {
  REMORA_RETURN_IF_ERROR(check_tls_files(config.tls));
  REMORA_RETURN_IF_ERROR(check_tls_files(config.etcd_tls));
  for (const std::string& path : config.relayed_client_paths) {
    REMORA_ASSIGN_OR_RETURN(const ClientConfig client, load_relayed_client_config(path));
    REMORA_RETURN_IF_ERROR(check_tls_files(client.tls));
  }
  const std::string& path = config.tls.certificate_path;
  REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity, read_certificate_identity(path));
  if (identity.name == expected.name && identity.role == expected.role) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} names '{}' with role {}, expected '{}' with role {}", path, identity.name,
                  get_role_name(identity.role), expected.name, get_role_name(expected.role)));
}

absl::Status check_node_files(const NodeConfig& config) {
  REMORA_RETURN_IF_ERROR(check_capacities(config));
  REMORA_RETURN_IF_ERROR(check_reservable_cores(config.reserved_cores));
  return check_credentials(config.daemon, {config.node.host_name, PeerRole::kHost});
}

}  // namespace

absl::Status check_node_config(const std::filesystem::path& config_path) {
  REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path));
  return check_node_files(config);
}

absl::Status check_reload(const NodeConfig& running, const std::filesystem::path& config_path,
                          Network& network) {
  REMORA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_path));
  if (config.node.host_name != running.node.host_name ||
      config.socket_directory != running.socket_directory) {
    return absl::InvalidArgumentError(
        "a change of name or socket_directory requires a stop and a start");
  }
  REMORA_RETURN_IF_ERROR(check_node_files(config));
  std::string address = config.node.listen_address;
  if (address == running.node.listen_address) address = replace_address_port(address, 0);
  return network.listen(address, [](std::unique_ptr<Stream>) {}).status();
}

absl::Status check_placement_config(const std::filesystem::path& config_path) {
  REMORA_ASSIGN_OR_RETURN(const PlacementConfig config, load_placement_config(config_path));
  return check_credentials(config.daemon, {kPlacementName, PeerRole::kAdministrator});
}

}  // namespace remora
