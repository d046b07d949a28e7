// Both sides of systemd's protocols for readiness and for its descriptor store: sd_notify(3) and
// sd_listen_fds(3). The supervisor is systemd, or a `dev` command.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "os/descriptor_passing.h"

namespace remora {

inline constexpr const char* kNotificationVariable = "NOTIFY_SOCKET";
inline constexpr const char* kInheritedCountVariable = "LISTEN_FDS";
inline constexpr const char* kInheritorVariable = "LISTEN_PID";
inline constexpr int kInheritedDescriptor = 3;

// The supervisor's side. Destruction removes the socket file.
class NotificationSocket {
 public:
  // Replaces an existing socket file. `path` may have any length.
  static absl::StatusOr<std::unique_ptr<NotificationSocket>> create(
      const std::filesystem::path& path);

  NotificationSocket(FileDescriptor socket, std::filesystem::path path)
      : socket_(std::move(socket)), path_(std::move(path)) {}
  ~NotificationSocket() { unlink(path_.c_str()); }

  // Readable once a notification has arrived.
  int get_descriptor() const { return socket_.get(); }
  // Whether the next notification reports readiness. Discards it otherwise.
  bool receive_readiness() const;
  // Returns the last descriptor in the notifications that have arrived, or null.
  SharedDescriptor receive_stored_descriptor() const;

 private:
  FileDescriptor socket_;
  std::filesystem::path path_;
};

// The daemon's side. Does nothing if there is no supervisor.
absl::Status notify_readiness();
// Asks the supervisor to wait for at least `timeout` from now before it kills the process.
absl::Status extend_supervisor_timeout(std::chrono::nanoseconds timeout);
// Asks the supervisor to pass `descriptor` to the next process, instead of any earlier one.
absl::Status store_descriptor(const SharedDescriptor& descriptor);
// Returns what the previous process has left, which may be no descriptor. Call it once, before
// other threads start.
FileDescriptor take_inherited_descriptor();

// Returns the command line of the daemon `name`, for the `remorad` beside this process's program.
std::vector<std::string> make_daemon_arguments(const std::string& name,
                                               const std::filesystem::path& config_path);

// Replaces this process's program, which inherits `descriptor` unless that is null. Returns only
// after a failure. The first argument is the program's path.
absl::Status execute_program(const std::vector<std::string>& arguments,
                             const SharedDescriptor& descriptor);

}  // namespace remora
