#include "frontend/exporter/connection_keeper.h"

#include <linux/sockios.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>

#include "base/status_macros.h"
#include "frontend/exporter/socket_export.h"
#include "network/sockets.h"
#include "os/process.h"
#include "os/system_error.h"

namespace remora {
namespace {

constexpr Duration kReturnInterval = 100ms;

// True if the peer has closed `socket`, and nothing is left to read.
bool is_at_end(const FileDescriptor& socket) {
  std::byte unused{};
  const ssize_t size_bytes = recv(socket.get(), &unused, sizeof unused, MSG_PEEK | MSG_DONTWAIT);
  return size_bytes == 0 || (size_bytes < 0 && errno != EAGAIN);
}

// Has only a size. It gets no request, because of ExportContext::executes_requests.
class UnavailableDevice final : public BlockDevice {
 public:
  void set_size_bytes(uint64_t size_bytes) { size_bytes_ = size_bytes; }

  uint64_t get_size_bytes() const override { return size_bytes_; }
  void read(uint64_t /*offset_bytes*/, Buffer /*destination*/, Completion /*done*/) override {}
  void write(uint64_t /*offset_bytes*/, Buffer /*data*/, Completion /*done*/) override {}
  void write_zeroes(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/,
                    Completion /*done*/) override {}
  void get_extents(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/,
                   ExtentsCompletion /*done*/) override {}
  void handle_guest_event(GuestEvent /*event*/) override {}

 private:
  uint64_t size_bytes_ = 0;
};

// The connection is either in `server_`, or in `saved_state_` while a daemon may take it.
class KeptConnection {
 public:
  KeptConnection(Reactor& reactor, const std::string& socket_directory,
                 SharedDescriptor saved_state)
      : socket_directory_(socket_directory),
        saved_state_(std::move(saved_state)),
        context_{"", device_,
                 [this, &reactor] {
                   reactor.defer(lifetime_.guard([this] { server_.update_sessions(); }));
                 },
                 [this](GuestStart start) { report_guest_start(socket_path_, start); }},
        server_(reactor, context_) {
    context_.executes_requests = false;
  }

  // Call it periodically. Returns false once the connection is closed or has been returned.
  bool update_connection() {
    const absl::Status status = saved_state_ ? resume_unless_taken() : offer_to_daemon();
    if (!status.ok()) spdlog::error("closing a connection: {}", std::string(status.message()));
    return status.ok() && (saved_state_ || server_.get_connection_count() > 0);
  }

 private:
  absl::Status resume_unless_taken() {
    if (daemon_socket_.is_open() && !is_at_end(daemon_socket_)) return absl::OkStatus();
    REMORA_ASSIGN_OR_RETURN(SuspendedExports exports,
                            unpack_exports(*std::exchange(saved_state_, {})));
    for (auto& [id, suspended] : exports) {
      attachment_id_ = id;
      device_.set_size_bytes(suspended.device_bytes);
      socket_path_ = get_socket_prefix(socket_directory_, id) + SocketExport::kVhostUserSuffix;
      context_.name = socket_path_;
      for (auto& state : suspended.vhost_connections) server_.resume_session(std::move(state));
    }
    return absl::OkStatus();
  }

  absl::Status offer_to_daemon() {
    absl::StatusOr<FileDescriptor> socket = open_unix_connection(socket_path_);
    if (!socket.ok()) return absl::OkStatus();
    daemon_socket_ = *std::move(socket);
    SuspendedExports exports;
    exports[attachment_id_].device_bytes = device_.get_size_bytes();
    exports[attachment_id_].vhost_connections = server_.suspend_sessions();
    REMORA_ASSIGN_OR_RETURN(saved_state_, pack_exports(std::move(exports)));
    const vhost::Message offer{.header = {vhost::kResumeKeptConnection},
                               .descriptors = {saved_state_}};
    if (!vhost::send_message(daemon_socket_.get(), offer).ok()) daemon_socket_ = {};
    return absl::OkStatus();
  }

  const std::string& socket_directory_;
  AttachmentId attachment_id_;
  std::string socket_path_;
  SharedDescriptor saved_state_;
  FileDescriptor daemon_socket_;
  UnavailableDevice device_;
  ExportContext context_;
  vhost::Server server_;
  Lifetime lifetime_;
};

// Waits until the next daemon has read the restart state, or the supervisor has closed it unread.
// In that case Linux sets ECONNRESET on `peer` before it empties the queue.
bool wait_for_planned_restart(const FileDescriptor& peer) {
  while (true) {
    int unread_bytes = 0;
    ioctl(peer.get(), SIOCOUTQ, &unread_bytes);
    pollfd event{.fd = peer.get()};
    poll(&event, 1, unread_bytes == 0 ? 0 : static_cast<int>(kReturnInterval / 1ms));
    if ((event.revents & POLLERR) != 0) return false;
    if (unread_bytes == 0) return true;
  }
}

// Returns the connections to continue, once the daemon has ended.
std::vector<SharedDescriptor> receive_states() {
  std::vector<SharedDescriptor> states;
  while (true) {
    pollfd channel{.fd = STDIN_FILENO, .events = POLLIN};
    wait_until_readable({&channel, 1}, 1h);
    std::erase_if(states, [](const SharedDescriptor& state) { return is_at_end(*state); });
    KeeperChannel::MessageType type{};
    std::vector<SharedDescriptor> descriptors;
    if (!receive_with_descriptors(channel.fd, view_mutable_struct(type), descriptors).ok())
      return states;
    if (descriptors.empty()) continue;
    if (type == KeeperChannel::MessageType::kRestartStatePeer) {
      if (wait_for_planned_restart(*descriptors.front())) states.clear();
      return states;
    }
    states.push_back(descriptors.front());
  }
}

}  // namespace

absl::Status run_connection_keeper(const std::string& socket_directory) {
  const pid_t child_pid = fork();
  if (child_pid != 0) return child_pid > 0 ? absl::OkStatus() : make_errno_status("fork");
  prctl(PR_SET_NAME, "remora-keeper");
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ keeper %l: %v", spdlog::pattern_time_type::utc);
  spdlog::info("the connection keeper has pid={}", getpid());
  std::vector<SharedDescriptor> states = receive_states();
  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create({.poll_duration = Duration::zero()}));
  std::list<KeptConnection> connections;
  for (SharedDescriptor& state : states)
    connections.emplace_back(*reactor, socket_directory, std::move(state));
  Timer timer(*reactor);
  while (true) {
    connections.remove_if(std::not_fn(&KeptConnection::update_connection));
    if (connections.empty()) return absl::OkStatus();
    timer.start(kReturnInterval, [&] { reactor->stop(); });
    reactor->run();
  }
}

}  // namespace remora
