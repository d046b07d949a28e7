#pragma once

#include <memory>
#include <vector>

#include "frontend/vhost_user_blk/connection_record.h"

namespace remora {

// The records of a host's vhost-user connections. They stay open for as long as the daemon, the
// keeper or the supervisor has the store's handle. It is thread-safe, and outlives its records.
class ConnectionStore {
 public:
  // How the processes that have the handle agree on who serves. See ConnectionRecord::Layout about
  // changes.
  struct Coordination {
    RobustMutex daemon_mutex;  // A daemon holds it from its start, which makes a keeper yield.
    RobustMutex owner_mutex;   // Only its holder's process may use the connections.
    std::atomic<uint64_t> last_keeper_number;
    std::atomic<uint64_t> running_keeper_number;  // A keeper with a lower number exits.
    // A keeper waits for the next daemon until then.
    std::atomic<std::chrono::steady_clock::time_point> restart_deadline;
  };

  static absl::StatusOr<std::unique_ptr<ConnectionStore>> create();
  static absl::StatusOr<std::unique_ptr<ConnectionStore>> open(SharedDescriptor handle);
  explicit ConnectionStore(SharedState state) : state_(std::move(state)) {}

  const SharedDescriptor& get_handle() const { return state_.get_handle(); }
  Coordination& get_coordination() const { return state_.get_layout<Coordination>(); }
  // True once another process may have the handle.
  bool is_shared() const { return get_coordination().last_keeper_number > 0; }

  // Call it first, and again whenever another process has owned the store. Omits closed
  // connections.
  absl::StatusOr<std::vector<vhost::ConnectionRecord::Pointer>> load_connections();
  // The connection's close removes it again.
  absl::Status add_connection(AttachmentId id, vhost::ConnectionRecord& record);
  // `listener` runs before each addition, on its thread.
  void set_addition_listener(Callback<void()> listener) { on_addition_ = std::move(listener); }

 private:
  void remove_on_close(uint64_t key, vhost::ConnectionRecord& record);

  SharedState state_;
  Callback<void()> on_addition_ = [] {};
};

}  // namespace remora
