// Both sides of systemd's readiness notification (sd_notify(3)): one datagram to a Unix socket.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "reactor/file_descriptor.h"

namespace remora::cli {

// The environment variable that holds the socket's address.
inline constexpr const char* kNotificationVariable = "NOTIFY_SOCKET";

struct NotificationSocket {
  FileDescriptor descriptor;
  std::string address;  // In the abstract namespace, so no path limits its length.
};

absl::StatusOr<NotificationSocket> create_notification_socket();

// Does nothing if the variable is not set.
absl::Status notify_readiness();

}  // namespace remora::cli
