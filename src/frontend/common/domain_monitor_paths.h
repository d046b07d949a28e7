// The files by which the daemon finds a libvirt domain's monitor: see cli/libvirt/domain_monitor.h.
#pragma once

#include <filesystem>

namespace remora {

// The monitor answers each connection to this socket with one OutgoingPhase.
inline std::filesystem::path get_monitor_socket_path(std::filesystem::path export_socket) {
  return export_socket.replace_extension(".mon");
}

// A symbolic link to libvirt's status file. It outlives a killed monitor.
inline std::filesystem::path get_status_link_path(std::filesystem::path export_socket) {
  return export_socket.replace_extension(".status");
}

}  // namespace remora
