#include "config/config.h"

#include "base/status_macros.h"
#include "config/addresses.h"
#include "os/files.h"

namespace remora {

void read_tls_files(ConfigFile& file, TlsFiles& tls) {
  file.read_path("ca_file", tls.ca_path);
  file.read_path("certificate_file", tls.certificate_path);
  file.read_path("key_file", tls.key_path);
}

void read_etcd_tls_files(ConfigFile& file, TlsFiles& tls) {
  file.read_optional_path("etcd_ca_file", tls.ca_path);
  file.read_optional_path("etcd_certificate_file", tls.certificate_path);
  file.read_optional_path("etcd_key_file", tls.key_path);
}

absl::Status ClusterConfig::set_etcd_certificate(const TlsFiles& tls) {
  if (tls.certificate_path.empty()) return absl::OkStatus();
  etcd_tls.certificate_path = std::filesystem::absolute(tls.certificate_path);
  etcd_tls.key_path = std::filesystem::absolute(tls.key_path);
  REMORA_RETURN_IF_ERROR(read_certificate_identity(etcd_tls.certificate_path).status());
  return read_file(etcd_tls.key_path).status();
}

absl::StatusOr<ClientConfig> load_client_config(const std::filesystem::path& path) {
  ClientConfig config;
  ConfigFile file(path);
  file.read_strings("placement_endpoints", config.placement_endpoints, validate_endpoint);
  file.read_optional_path("socket", config.socket_path);
  read_tls_files(file, config.tls);
  REMORA_RETURN_IF_ERROR(file.finish());
  return config;
}

absl::StatusOr<ClientConfig> load_relayed_client_config(const std::filesystem::path& path) {
  REMORA_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(path));
  if (!config.socket_path.empty()) return config;
  return absl::InvalidArgumentError(path.string() +
                                    ": a file in relayed_clients requires the key socket");
}

absl::StatusOr<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  ClusterConfig config;
  ConfigFile file(path);
  file.read_strings("placement_endpoints", config.placement_endpoints, validate_endpoint);
  file.read_strings("etcd_endpoints", config.etcd_endpoints, validate_etcd_endpoint);
  read_etcd_tls_files(file, config.etcd_tls);
  REMORA_RETURN_IF_ERROR(file.finish());
  return config;
}

}  // namespace remora
