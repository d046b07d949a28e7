#include "frontend/exporter/keeper_supervisor.h"

#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include "base/status_macros.h"
#include "frontend/exporter/connection_keeper.h"
#include "io/backoff.h"
#include "network/sockets.h"
#include "os/process.h"
#include "os/subprocess.h"
#include "os/supervision.h"
#include "os/system_error.h"

namespace remora {
namespace {

using Clock = std::chrono::steady_clock;

// After this long without the store, the daemon's start fails.
constexpr Duration kAcquisitionTimeout = 20s;
// The delay before a keeper is replaced doubles while keepers exit at once.
constexpr Duration kMinRestartDelay = 10ms;
constexpr Duration kMaxRestartDelay = 2s;

// Returns null if no keeper listens.
absl::StatusOr<SharedDescriptor> receive_store_handle(const std::string& socket_path) {
  const Clock::time_point deadline = Clock::now() + kAcquisitionTimeout;
  // A keeper that exits instead of answering may have been replaced.
  while (Clock::now() < deadline) {
    remove_stale_socket(socket_path);
    const absl::StatusOr<FileDescriptor> socket = open_unix_connection(socket_path);
    if (absl::IsNotFound(socket.status())) return nullptr;
    if (socket.ok()) {
      pollfd event{.fd = socket->get(), .events = POLLIN};
      wait_until_readable({&event, 1}, deadline - Clock::now());
      std::byte unused{};
      std::vector<SharedDescriptor> descriptors;
      receive_with_descriptors(socket->get(), view_mutable_struct(unused), descriptors)
          .IgnoreError();
      if (!descriptors.empty()) return descriptors.front();
    } else if (!absl::IsUnavailable(socket.status())) {
      return socket.status();
    }
    std::this_thread::sleep_for(kMinRestartDelay);
  }
  return absl::DeadlineExceededError(
      fmt::format("remora-keeper has not answered on {} in {} s; continue or kill that process",
                  socket_path, kAcquisitionTimeout / 1s));
}

absl::StatusOr<pid_t> spawn_keeper(const std::string& socket_path, const FileDescriptor& channel) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, channel.get(), STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const std::vector<std::string> arguments{"remorad", std::string(kKeeperCommand), socket_path};
  pid_t child_pid = 0;
  // After a package upgrade, the program's path has another version.
  errno = posix_spawn(&child_pid, "/proc/self/exe", &actions, /*attrp=*/nullptr,
                      make_pointer_array(arguments).data(), environ);
  const absl::Status status = errno == 0 ? absl::OkStatus() : make_errno_status("posix_spawn");
  posix_spawn_file_actions_destroy(&actions);
  REMORA_RETURN_IF_ERROR(status);
  return child_pid;
}

}  // namespace

absl::StatusOr<std::unique_ptr<KeeperSupervisor>> KeeperSupervisor::create(
    const std::string& socket_directory, const std::string& host_name,
    SharedDescriptor inherited_handle) {
  auto supervisor = std::make_unique<KeeperSupervisor>(socket_directory, host_name);
  if (!supervisor->stop_event_.is_open()) return make_errno_status("eventfd");
  REMORA_RETURN_IF_ERROR(supervisor->acquire_store(std::move(inherited_handle)));
  supervisor->thread_ = std::thread(&KeeperSupervisor::run_thread, supervisor.get());
  return supervisor;
}

// Hosts may share the directory, and a host's name may be too long for a socket's path.
KeeperSupervisor::KeeperSupervisor(std::string socket_directory, const std::string& host_name)
    : socket_directory_(std::move(socket_directory)),
      socket_path_(fmt::format("{}/.{:08x}.keeper", socket_directory_,
                               compute_checksum(view_text(host_name)))),
      stop_event_(eventfd(0, EFD_CLOEXEC)) {}

absl::Status KeeperSupervisor::acquire_store(SharedDescriptor handle) {
  if (!handle) {
    REMORA_ASSIGN_OR_RETURN(handle, receive_store_handle(socket_path_));
  }
  REMORA_ASSIGN_OR_RETURN(store_,
                          handle ? ConnectionStore::open(handle) : ConnectionStore::create());
  ConnectionStore::Coordination& coordination = store_->get_coordination();
  daemon_lock_ = {coordination.daemon_mutex, kAcquisitionTimeout};
  if (!daemon_lock_) {
    return absl::FailedPreconditionError(
        fmt::format("another daemon of this host uses socket_directory={}", socket_directory_));
  }
  owner_lock_ = {coordination.owner_mutex, kAcquisitionTimeout};
  if (!owner_lock_) {
    return absl::DeadlineExceededError(fmt::format(
        "remora-keeper has not released its connections in {} s; continue or kill that process",
        kAcquisitionTimeout / 1s));
  }
  coordination.restart_deadline = Clock::time_point();
  is_keeper_required_ = store_->is_shared();
  store_->set_addition_listener([this] { require_keeper(); });
  return absl::OkStatus();
}

void KeeperSupervisor::stop_thread() {
  if (!thread_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  eventfd_write(stop_event_.get(), 1);
  thread_.join();
}

void KeeperSupervisor::require_keeper() {
  std::unique_lock lock(mutex_);
  is_keeper_required_ = true;
  condition_.notify_all();
  condition_.wait(lock, [this] { return has_attempted_start_ || is_stopping_; });
}

void KeeperSupervisor::finish_start_attempt() {
  if (has_attempted_start_) return;
  // This briefly removes the supervisor's copy, so it follows the keeper's start. It fails in a dev
  // cluster, where a command supervises a daemon only during its start and stop.
  store_descriptor(store_->get_handle()).IgnoreError();
  const std::scoped_lock lock(mutex_);
  has_attempted_start_ = true;
  condition_.notify_all();
}

void KeeperSupervisor::run_thread() {
  pthread_setname_np(pthread_self(), "keeper-monitor");
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return is_keeper_required_ || is_stopping_; });
  Backoff backoff(kMinRestartDelay, kMaxRestartDelay);
  while (!is_stopping_) {
    lock.unlock();
    const Clock::time_point start_time = Clock::now();
    if (const absl::StatusOr<FileDescriptor> channel = start_keeper(); channel.ok()) {
      std::array events{pollfd{.fd = channel->get()},
                        pollfd{.fd = stop_event_.get(), .events = POLLIN}};
      while (!wait_until_readable(events, 1h)) {
      }
      if (events[0].revents != 0)
        spdlog::warn("the connection keeper has exited; starting another");
    } else {
      spdlog::error("cannot start the connection keeper: {}",
                    std::string(channel.status().message()));
      finish_start_attempt();
    }
    if (Clock::now() - start_time > kMaxRestartDelay) backoff.reset_delay();
    lock.lock();
    condition_.wait_for(lock, backoff.take_delay(), [this] { return is_stopping_; });
  }
}

// The previous keeper stays reachable until a new process has the store and a listening socket.
absl::StatusOr<FileDescriptor> KeeperSupervisor::start_keeper() {
  const uint64_t number = ++store_->get_coordination().last_keeper_number;
  const std::string temporary_path = socket_path_ + kTemporaryKeeperSuffix;
  unlink(temporary_path.c_str());
  REMORA_ASSIGN_OR_RETURN(FileDescriptor listener, open_unix_listener(temporary_path));
  REMORA_ASSIGN_OR_RETURN(auto channel, open_socket_pair());
  REMORA_RETURN_IF_ERROR(send_with_descriptors(
      channel.first.get(), view_struct(number),
      std::array{store_->get_handle(), share_descriptor(std::move(listener))}));
  REMORA_ASSIGN_OR_RETURN(const pid_t child_pid, spawn_keeper(socket_path_, channel.second));
  publish_keeper_socket(socket_path_);
  finish_start_attempt();
  // The child forks the keeper and exits, so that a reloaded daemon has no child to reap.
  while (waitpid(child_pid, nullptr, 0) < 0 && errno == EINTR) {
  }
  return std::move(channel.first);
}

}  // namespace remora
