#include "frontend/exporter/connection_keeper.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <csignal>
#include <filesystem>

#include "base/status_macros.h"
#include "frontend/exporter/connection_store.h"
#include "frontend/exporter/standby_server.h"
#include "network/socket_listener.h"
#include "os/release_queue.h"
#include "os/socket_access.h"
#include "os/system_error.h"

namespace remora {
namespace {

// Bounds the delay of a control message after a crash, and that of the next daemon's start.
constexpr Duration kPollInterval = 20ms;

class ConnectionKeeper {
 public:
  ConnectionKeeper(Reactor& reactor, std::string socket_directory, ConnectionStore& store,
                   uint64_t number)
      : reactor_(reactor),
        socket_directory_(std::move(socket_directory)),
        store_(store),
        number_(number) {
    std::atomic<uint64_t>& running_number = coordination_.running_keeper_number;
    for (uint64_t previous = 0;
         previous < number && !running_number.compare_exchange_weak(previous, number);) {
    }
    poll_state();
  }

  void send_store(const FileDescriptor& connection) const {
    if (has_privileged_peer(connection.get()))
      send_with_descriptors(connection.get(), view_struct(std::byte{}), {&store_.get_handle(), 1})
          .IgnoreError();
  }

 private:
  void poll_state() {
    timer_.start(kPollInterval, [this] { poll_state(); });
    if (coordination_.running_keeper_number > number_) return reactor_.stop();
    if (is_daemon_expected()) {
      server_.reset();
      owner_lock_ = {};
      return;
    }
    if (!server_) start_serving();
    if (server_ && !server_->has_connections()) reactor_.stop();
  }

  bool is_daemon_expected() const {
    return !std::unique_lock(coordination_.daemon_mutex, std::try_to_lock) ||
           std::chrono::steady_clock::now() < coordination_.restart_deadline.load();
  }

  void start_serving() {
    std::unique_lock lock(coordination_.owner_mutex, std::try_to_lock);
    if (!lock) return;
    auto records = store_.load_connections();
    if (!records.ok()) {
      if (!std::exchange(has_logged_failure_, true))
        spdlog::error("cannot load the connections: {}", std::string(records.status().message()));
      return;
    }
    spdlog::info("no daemon runs; keeping connection_count={}", records->size());
    owner_lock_ = std::move(lock);
    server_.emplace(reactor_, socket_directory_);
    for (auto& record : *records) server_->add_connection(std::move(record));
  }

  Reactor& reactor_;
  const std::string socket_directory_;
  ConnectionStore& store_;
  ConnectionStore::Coordination& coordination_ = store_.get_coordination();
  const uint64_t number_;
  std::unique_lock<RobustMutex> owner_lock_;
  std::optional<StandbyServer> server_;
  Timer timer_{reactor_};
  bool has_logged_failure_ = false;
};

absl::Status keep_connections(const std::string& socket_directory) {
  uint64_t number = 0;
  std::vector<SharedDescriptor> descriptors;
  REMORA_RETURN_IF_ERROR(
      receive_with_descriptors(STDIN_FILENO, view_mutable_struct(number), descriptors).status());
  if (descriptors.size() != 2) {
    return absl::InvalidArgumentError(
        fmt::format("stdin has descriptor_count={}, expected 2", descriptors.size()));
  }
  REMORA_ASSIGN_OR_RETURN(const auto store, ConnectionStore::open(descriptors[0]));
  REMORA_ASSIGN_OR_RETURN(FileDescriptor socket, duplicate_descriptor(*descriptors[1]));
  socket.set_closer(ReleaseQueue::create());
  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create());
  ConnectionKeeper keeper(*reactor, socket_directory, *store, number);
  // Without an address, the listener does not delete the path, which a newer keeper may have.
  const SocketListener listener(
      *reactor, std::move(socket), /*address=*/"", /*handshakes=*/nullptr,
      [&](const Connection& connection) { keeper.send_store(connection.socket); });
  reactor->run();
  return absl::OkStatus();
}

}  // namespace

void publish_keeper_socket(const std::string& socket_path) {
  std::ignore = std::rename((socket_path + kTemporaryKeeperSuffix).c_str(), socket_path.c_str());
}

absl::Status run_connection_keeper(const std::string& socket_path) {
  publish_keeper_socket(socket_path);
  const pid_t child_pid = fork();
  if (child_pid != 0) return child_pid > 0 ? absl::OkStatus() : make_errno_status("fork");
  prctl(PR_SET_NAME, "remora-keeper");
  // A SIGHUP to the whole unit reloads the daemon, and must not end the keeper.
  std::signal(SIGHUP, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ keeper %l: %v", spdlog::pattern_time_type::utc);
  spdlog::info("the connection keeper has pid={}", getpid());
  return keep_connections(std::filesystem::path(socket_path).parent_path());
}

}  // namespace remora
