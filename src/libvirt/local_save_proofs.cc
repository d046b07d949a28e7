#include "libvirt/local_save_proofs.h"

#include <algorithm>

#include "base/status_macros.h"
#include "config/daemon_config.h"
#include "os/files.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

fs::path get_proof_path(const DeviceConfig& device, const std::string& volume) {
  return fs::path(device.directory) / ("libvirt-save-" + volume);
}

}  // namespace

absl::Status write_local_save_proof(const fs::path& cluster_directory, const std::string& volume,
                                    uint64_t writer_id) {
  REMORA_ASSIGN_OR_RETURN(const auto config, load_node_config(cluster_directory / "node.toml"));
  absl::Status status;
  for (const DeviceConfig& device : config.devices) {
    status = replace_file(get_proof_path(device, volume), std::to_string(writer_id), 0600);
    if (status.ok()) break;
  }
  return status;
}

bool has_local_save_proof(const fs::path& cluster_directory, const std::string& volume,
                          uint64_t writer_id) {
  const auto config = load_node_config(cluster_directory / "node.toml");
  return config.ok() && std::ranges::any_of(config->devices, [&](const DeviceConfig& device) {
           return read_file(get_proof_path(device, volume)).value_or("") ==
                  std::to_string(writer_id);
         });
}

}  // namespace remora::libvirt
