// The files that the libvirt hook creates for the daemon, beside an attachment's sockets.
#pragma once

#include <filesystem>

namespace remora {

// The domain's monitor answers each connection to this socket with one OutgoingStatus.
inline std::filesystem::path get_monitor_socket_path(std::filesystem::path export_socket) {
  return export_socket.replace_extension(".mon");
}

// A symbolic link to libvirt's status file. It outlives a killed monitor.
inline std::filesystem::path get_status_link_path(std::filesystem::path export_socket) {
  return export_socket.replace_extension(".status");
}

// Lists the attachment ids of all volumes of a migration's destination, in decimal, one per line.
// It exists while the source may still keep or regain one of them.
inline std::filesystem::path get_incoming_list_path(std::filesystem::path export_socket) {
  return export_socket.replace_extension(".incoming");
}

}  // namespace remora
