#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "frontend/exporter/suspended_exports.h"

namespace remora {

// The daemon's side of the connection keeper (connection_keeper.h). It is thread-safe.
class KeeperChannel {
 public:
  static constexpr std::string_view kCommand = "keep-connections";
  // Set by a main() that runs the keeper if its arguments are kCommand and the socket directory.
  static inline bool is_enabled = false;
  // A message is one byte and one socket.
  enum class MessageType : uint8_t { kSavedState, kRestartStatePeer };

  explicit KeeperChannel(std::string socket_directory)
      : socket_directory_(std::move(socket_directory)) {}

  // Returns the socket of pack_exports() that the keeper has received. Starts a keeper if none
  // runs. Does not block.
  absl::StatusOr<SharedDescriptor> save_connection(AttachmentId id,
                                                   const SuspendedAttachment& attachment,
                                                   uint64_t device_bytes,
                                                   vhost::Session::State state);
  // Call it once none of the attachment's connections is saved.
  void remove_attachment(AttachmentId id) const;
  // `peer` is from the pack_exports() for the next daemon. The keeper continues the saved
  // connections only if that restart state is closed unread.
  absl::Status send_restart_state_peer(FileDescriptor peer);

 private:
  absl::Status send_message(MessageType type, const SharedDescriptor& descriptor);
  absl::Status start_keeper();

  const std::string socket_directory_;
  std::mutex mutex_;
  FileDescriptor socket_;
  std::jthread start_thread_;
};

}  // namespace remora
