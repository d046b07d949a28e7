#include "libvirt/domain_monitor.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/status_macros.h"
#include "frontend/common/domain_files.h"
#include "libvirt/background_process.h"
#include "libvirt/start_watcher.h"
#include "network/sockets.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

using Listeners = std::map<fs::path, FileDescriptor>;  // By socket path.

constexpr Duration kUnplugCheckInterval = 10s;

// Also returns if `virsh` fails, so that another monitor can replace this one.
void answer_queries(const LibvirtDomain& domain, const Process& qemu, const VirshProxy& virsh,
                    const Listeners& listeners) {
  std::vector<pollfd> descriptors{{qemu.get_pidfd(), POLLIN, 0}};
  for (const auto& [path, listener] : listeners) descriptors.push_back({listener.get(), POLLIN, 0});
  const auto is_linked = [](const auto& listener) {
    std::error_code error;
    return fs::exists(listener.first, error) || error;
  };
  while (!qemu.wait_for_exit(0s) && std::ranges::any_of(listeners, is_linked)) {
    wait_until_readable(descriptors, kUnplugCheckInterval);
    std::vector<FileDescriptor> connections;
    for (const auto& [path, listener] : listeners) {
      FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (connection.is_open()) connections.push_back(std::move(connection));
    }
    if (connections.empty()) continue;
    const auto status = virsh.get_domain_status(domain.name);  // Must follow the queries.
    if (!status.ok()) return;
    for (const FileDescriptor& connection : connections)
      send(connection.get(), &status->outgoing, sizeof(OutgoingStatus), MSG_NOSIGNAL);
  }
}

}  // namespace

absl::Status start_domain_monitor(const LibvirtDomain& domain, const LibvirtLinks& links,
                                  const fs::path& status_path, const Process& qemu,
                                  const VirshProxy& virsh) {
  if (std::error_code ignored; !fs::exists(status_path, ignored)) return absl::OkStatus();
  Listeners listeners;
  for (const std::string& volume : domain.volumes) {
    const fs::path export_socket = links.get_nbd_socket_path(volume);
    const fs::path path = get_monitor_socket_path(export_socket);
    if (export_socket.empty() || open_unix_connection(path).ok()) continue;
    REMORA_ASSIGN_OR_RETURN(listeners[path], open_unix_listener(path));
    REMORA_RETURN_IF_ERROR(copy_socket_owner(export_socket, path));
    const fs::path link_path = get_status_link_path(export_socket);
    if (!fs::is_symlink(link_path)) fs::create_symlink(status_path, link_path);
  }
  if (listeners.empty()) return absl::OkStatus();
  return start_background_process([&] { answer_queries(domain, qemu, virsh, listeners); });
}

}  // namespace remora::libvirt
