#pragma once

#include <optional>

#include "frontend/vhost_user_blk/backend.h"
#include "frontend/vhost_user_blk/configuration_log.h"
#include "frontend/vhost_user_blk/connection_hold.h"

namespace remora::vhost {

// One client's control socket. A session outlives its connection until the device has completed
// its requests. An invalid message closes the connection.
class Session final : private Reactor::DescriptorHandler {
 public:
  // What another process needs to continue the connection. The requests in flight are recorded in
  // the in-flight region.
  struct State {
    SharedDescriptor socket;
    std::vector<Message> configuration;
    std::optional<Message> unanswered_request;
    MessageReader::PartialMessage partial_message{};
    bool has_started_guest = false;
    bool needs_keeper = false;  // See Backend::tolerates_disconnection().
    CommittedBlocksByRequest committed_blocks{};
    bool has_unreported_resume = false;
  };

  // Another process, which continues a connection if this one is killed.
  class Keeper {
   public:
    virtual ~Keeper() = default;
    // Returns a socket whose receive queue holds `state`. Emptying it revokes the state.
    virtual absl::StatusOr<SharedDescriptor> save_state(State state) = 0;
    // Continues the connection in such a socket.
    virtual absl::Status resume_state(const FileDescriptor& saved_state) = 0;
    // A connection has closed, or no longer needs the keeper.
    virtual void handle_unkept_connection() {}
  };

  // A new connection's state has only its socket. `keeper` is null, or outlives the session.
  Session(Reactor& reactor, ExportContext& context, Keeper* keeper, State state);
  ~Session() override;

  // Returns nothing if the connection is closed. The session must be
  // destroyed before the state is used.
  std::optional<State> get_state() const;

  // Continues whatever waits for the device.
  void update();
  void announce_size();

  bool is_connected() const { return socket_ != nullptr; }
  bool needs_keeper() const { return is_connected() && !backend_->tolerates_disconnection(); }
  // Null unless the connection can deliver requests.
  const FileDescriptor* get_request_socket() const;
  bool is_finished() const { return !is_connected() && executor_.is_idle(); }

 private:
  void handle_events(uint32_t events) override;
  absl::Status restore_state(State state);
  absl::Status receive_messages();
  absl::Status answer_message(Message message);
  absl::Status send_last_stop_reply(const Message& reply);
  absl::StatusOr<Backend::Outcome> apply_message(const Message& message, Message& reply);
  absl::Status check_memory() const;
  absl::Status resume_kept_connection(const Message& message);
  // Call it before each change of the state that get_state() returns.
  void invalidate_saved_state();
  void save_state();
  void close_on_error(const absl::Status& status);

  Reactor& reactor_;
  ExportContext& context_;
  Keeper* const keeper_;
  SharedDescriptor socket_;
  std::unique_ptr<ConnectionHold> hold_;
  std::optional<ConnectionHold> saved_state_;
  Timer save_timer_;
  MessageReader reader_;
  std::optional<Message> deferred_message_;  // No other message is read until it is answered.
  ConfigurationLog configuration_;
  GuestMemory memory_;
  RequestExecutor executor_;
  std::optional<Backend> backend_;
};

}  // namespace remora::vhost
