#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "frontend/exporter/connection_store.h"

namespace remora {

// A daemon's ownership of its host's ConnectionStore. From the store's first connection on, it
// keeps a keeper (connection_keeper.h) of the daemon's version running, and a copy of the handle
// with the daemon's supervisor. The thread that creates it must destroy it.
class KeeperSupervisor {
 public:
  // Opens `inherited_handle` unless that is null, or else the store of a running keeper, or else a
  // new one. Fails if another daemon has the store, or if a keeper does not yield it.
  static absl::StatusOr<std::unique_ptr<KeeperSupervisor>> create(
      const std::string& socket_directory, const std::string& host_name,
      SharedDescriptor inherited_handle);
  KeeperSupervisor(std::string socket_directory, const std::string& host_name);
  ~KeeperSupervisor() { stop_thread(); }

  ConnectionStore& get_store() { return *store_; }
  // Call it before the daemon passes anything else to its supervisor. The keeper keeps running.
  void stop_thread();

 private:
  absl::Status acquire_store(SharedDescriptor handle);
  // Returns after the first attempt to start a keeper.
  void require_keeper();
  void run_thread();
  // Returns a socket that hangs up when the keeper exits.
  absl::StatusOr<FileDescriptor> start_keeper();
  void finish_start_attempt();

  const std::string socket_directory_;
  const std::string socket_path_;
  std::unique_ptr<ConnectionStore> store_;
  std::unique_lock<RobustMutex> daemon_lock_;
  std::unique_lock<RobustMutex> owner_lock_;
  FileDescriptor stop_event_;
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_keeper_required_ = false;
  bool has_attempted_start_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace remora
