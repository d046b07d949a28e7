#pragma once

#include <optional>

#include "frontend/vhost_user_blk/backend.h"

namespace remora::vhost {

// One client's control socket. A session outlives its connection until the device has completed
// its requests. An invalid message closes the connection.
class Session final : private Reactor::DescriptorHandler {
 public:
  Session(Reactor& reactor, ExportContext& context, SharedDescriptor socket);
  ~Session() override;

  // Continues whatever waits for the device.
  void update();
  void announce_size();

  bool is_connected() const { return socket_ != nullptr; }
  bool is_finished() const { return !is_connected() && executor_.is_idle(); }

 private:
  void handle_events(uint32_t events) override;
  absl::Status receive_messages();
  absl::Status answer_message(Message message);
  absl::StatusOr<Backend::Outcome> apply_message(const Message& message, Message& reply);
  void close_on_error(const absl::Status& status);

  Reactor& reactor_;
  ExportContext& context_;
  SharedDescriptor socket_;
  MessageReader reader_;
  std::optional<Message> deferred_message_;  // No other message is read until it is answered.
  GuestMemory memory_;
  RequestExecutor executor_;
  std::optional<Backend> backend_;
};

}  // namespace remora::vhost
