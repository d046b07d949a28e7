#pragma once

#include <optional>

#include "frontend/vhost_user_blk/backend.h"
#include "frontend/vhost_user_blk/connection_record.h"

namespace remora::vhost {

// Serves one client's connection. A session outlives its connection until the device has completed
// its requests. An invalid message closes the connection, and so does the session's destruction.
class Session final : private IoLoop::DescriptorHandler, private IoLoop::MoveListener {
 public:
  // Makes the connections of one attachment outlive this process.
  class Registry {
   public:
    virtual ~Registry() = default;
    virtual absl::Status add_connection(ConnectionRecord& record) = 0;
    // Saves the attachment's current state in `record`.
    virtual void save_attachment(ConnectionRecord& record) = 0;
    // Continues the connection in the descriptor of a kResumeKeptConnection message.
    virtual absl::Status resume_kept_connection(const FileDescriptor& restart_state) = 0;
  };

  // Continues from `record`. `registry` is null, or outlives the session.
  Session(IoLoop& reactor, ExportContext& context, Registry* registry,
          ConnectionRecord::Pointer record, std::shared_ptr<MappingBudget> budget);
  ~Session() override;

  // Leaves the connection open. Returns null if it is closed. Only destruction may follow.
  ConnectionRecord::Pointer release_record();

  // Continues whatever waits for the device.
  void update();
  void announce_size();
  void save_attachment();

  bool is_connected() const { return record_ != nullptr; }
  // Null unless the connection can deliver requests.
  const FileDescriptor* get_request_socket() const;
  bool is_finished() const { return !is_connected() && executor_.is_idle(); }

 private:
  void leave_thread() override { record_lock_.unlock(); }
  void enter_thread() override { record_lock_.lock(); }
  void handle_events(uint32_t events) override;
  absl::Status restore_state();
  absl::Status receive_messages();
  void wait_for_releases();
  absl::Status answer_message(Message message);
  absl::Status send_reply(const Message& reply, bool is_last_stop);
  absl::StatusOr<Backend::Outcome> apply_message(const Message& message, Message& reply);
  absl::Status check_memory() const;
  absl::Status resume_kept_connection(const Message& message);
  ConnectionRecord::GuestHistory get_guest_history() const;
  void close_on_error(const absl::Status& status);

  IoLoop& reactor_;
  ExportContext& context_;
  Registry* const registry_;
  ConnectionRecord::Pointer record_;
  std::unique_lock<RobustMutex> record_lock_;
  std::unique_ptr<ConnectionHold> hold_;
  std::optional<Message> deferred_message_;  // No other message is read until it is answered.
  Timer release_timer_{reactor_};            // No message is read while it runs.
  const std::shared_ptr<MappingBudget> budget_;
  GuestMemory memory_;
  RequestExecutor executor_;
  std::optional<Backend> backend_;
};

}  // namespace remora::vhost
