#include "frontend/exporter/keeper_channel.h"

#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "base/status_macros.h"
#include "frontend/exporter/kept_attachments.h"
#include "network/sockets.h"
#include "os/subprocess.h"

namespace remora {
namespace {

// The child forks the keeper and exits, so that a reloaded daemon has no child to reap.
void spawn_keeper(const std::string& socket_directory, const FileDescriptor& channel) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, channel.get(), STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const std::vector<std::string> arguments{"remorad", std::string(KeeperChannel::kCommand),
                                           socket_directory};
  pid_t child_pid = 0;
  // After a package upgrade, the program's path has another version.
  const int error_number = posix_spawn(&child_pid, "/proc/self/exe", &actions, /*attrp=*/nullptr,
                                       make_pointer_array(arguments).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    spdlog::error("cannot start the connection keeper: {}",
                  std::generic_category().message(error_number));
    return;
  }
  while (waitpid(child_pid, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace

absl::StatusOr<SharedDescriptor> KeeperChannel::save_connection(
    AttachmentId id, const SuspendedAttachment& attachment, uint64_t device_bytes,
    vhost::Session::State state) {
  write_kept_attachment(socket_directory_, id, attachment, device_bytes);
  SuspendedExports exports;
  exports[id].device_bytes = device_bytes;
  exports[id].vhost_connections.push_back(std::move(state));
  REMORA_ASSIGN_OR_RETURN(SharedDescriptor saved_state, pack_exports(std::move(exports)));
  REMORA_RETURN_IF_ERROR(send_message(MessageType::kSavedState, saved_state));
  return saved_state;
}

void KeeperChannel::remove_attachment(AttachmentId id) const {
  remove_kept_attachment(socket_directory_, id);
}

absl::Status KeeperChannel::send_restart_state_peer(FileDescriptor peer) {
  return send_message(MessageType::kRestartStatePeer, share_descriptor(std::move(peer)));
}

absl::Status KeeperChannel::send_message(MessageType type, const SharedDescriptor& descriptor) {
  const std::scoped_lock lock(mutex_);
  pollfd hangup{.fd = socket_.get()};
  if (!socket_.is_open() || poll(&hangup, 1, /*timeout=*/0) > 0)
    REMORA_RETURN_IF_ERROR(start_keeper());
  return send_with_descriptors(socket_.get(), view_struct(type), {&descriptor, 1});
}

absl::Status KeeperChannel::start_keeper() {
  REMORA_ASSIGN_OR_RETURN(auto sockets, open_socket_pair());
  try {
    start_thread_ = std::jthread(spawn_keeper, socket_directory_, std::move(sockets.second));
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(fmt::format("cannot start a thread: {}", error.what()));
  }
  socket_ = std::move(sockets.first);
  enlarge_unix_send_buffer(socket_);
  return absl::OkStatus();
}

}  // namespace remora
