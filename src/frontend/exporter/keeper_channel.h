#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "os/descriptor_passing.h"

namespace remora {

// The daemon's side of the connection keeper (connection_keeper.h). It is thread-safe.
class KeeperChannel {
 public:
  static constexpr std::string_view kCommand = "keep-connections";
  // Set by a main() that runs the keeper if its arguments are kCommand and the socket directory.
  static inline bool is_enabled = false;

  explicit KeeperChannel(std::string socket_directory)
      : socket_directory_(std::move(socket_directory)) {}

  // `saved_state` is from pack_exports(). Starts a keeper if none runs. Does not block.
  absl::Status send_state(const SharedDescriptor& saved_state, uint64_t device_bytes);

 private:
  absl::Status start_keeper();

  const std::string socket_directory_;
  std::mutex mutex_;
  FileDescriptor socket_;
  std::jthread start_thread_;
};

}  // namespace remora
