#pragma once

#include <mutex>
#include <optional>

#include "frontend/vhost_user_blk/committed_range_table.h"
#include "frontend/vhost_user_blk/configuration_log.h"
#include "frontend/vhost_user_blk/connection_hold.h"
#include "io/block_device.h"
#include "os/shared_state.h"

namespace remora::vhost {

// A control socket, and all that another process needs to continue its connection. The requests in
// flight are recorded in the in-flight region, which is part of the configuration.
//
// The record is consistent at every instruction, so its process may be killed at any time. The
// next one receives the current message again, unless the whole reply was sent. Destruction leaves
// the connection open for as long as any process has the handle.
class ConnectionRecord {
 public:
  // What the configuration does not show.
  struct GuestHistory {
    bool has_started = false;
    bool has_unreported_resume = false;  // See Backend.
  };
  struct SavedAttachment {
    SuspendedAttachment attachment;
    std::chrono::steady_clock::time_point save_time;
  };
  using Pointer = std::unique_ptr<ConnectionRecord>;

  static absl::StatusOr<Pointer> create(SharedDescriptor socket);
  // Waits for the record's lock. Fails with kNotFound if either side has closed the connection.
  static absl::StatusOr<Pointer> open(SharedDescriptor handle);

  const SharedDescriptor& get_handle() const { return state_.get_handle(); }
  const FileDescriptor& get_socket() const { return *socket_; }
  // Whether too many of the client's descriptors wait to be closed.
  bool is_release_queue_full() const { return state_.get_descriptors().get_closer()->is_full(); }
  // A thread holds it while it serves the connection. Other threads of a killed process may exit
  // before this one's last system call has returned.
  std::unique_lock<RobustMutex> acquire_lock() const {
    return std::unique_lock(state_.get_mutex());
  }

  // Never blocks. Returns the same message until finish_message(), nothing while it is incomplete,
  // and kUnavailable once the client has closed the socket.
  absl::StatusOr<std::optional<Message>> receive_message();
  // Like receive_message(), but does not read the socket.
  absl::StatusOr<std::optional<Message>> get_received_message() const;
  // The message and `history` take effect once `reply_bytes`, which may be zero, have been sent.
  void begin_reply(size_t reply_bytes, GuestHistory history);
  // Sends what no process has sent of `prefix`. `descriptors` accompany the reply's first byte.
  absl::Status send_reply_prefix(Bytes prefix, std::span<const SharedDescriptor> descriptors);
  // Call it after the whole reply.
  absl::Status finish_message();

  std::vector<Message> list_configuration() const;
  // Adds a message that the client has not sent. None of its type and queue may be in effect.
  absl::Status add_configuration(const Message& message);
  // Continues a message of which another reader has consumed `received_bytes`. The record is new.
  absl::Status set_received_message(const Message& message, size_t received_bytes);
  GuestHistory get_guest_history() const;
  void set_guest_history(GuestHistory history);
  CommittedRangeTable& get_committed_ranges() { return committed_ranges_; }
  // If this process is killed, the next one ends the hold.
  absl::StatusOr<std::unique_ptr<ConnectionHold>> create_hold();

  AttachmentId get_attachment_id() const;
  void set_attachment_id(AttachmentId id);
  SavedAttachment load_attachment() const;
  void save_attachment(const SuspendedAttachment& attachment);
  // True from a planned stop, which saves the attachment, until the connection is served again.
  bool is_suspended() const;
  void set_suspended(bool is_suspended);

  void set_close_listener(Callback<void()> listener) { on_close_ = std::move(listener); }
  // Closes the socket and the client's descriptors. Only destruction may follow.
  void close_connection();

 private:
  struct Progress;
  struct Layout;

  explicit ConnectionRecord(SharedState state);
  static SharedState::Format get_format();

  absl::Status recover_state();
  Progress load_progress() const;
  // Returns the copy in shared memory.
  Progress& store_progress(const Progress& progress);
  // Returns the part of the current message's header, or else its payload, that has not arrived.
  absl::StatusOr<MutableBytes> get_missing_bytes() const;
  // Returns false if nothing has arrived.
  absl::StatusOr<bool> receive_bytes(MutableBytes destination);
  DescriptorKeys allocate_keys();
  // Returns `keys`, extended by those of `descriptors`.
  absl::StatusOr<DescriptorKeys> append_descriptors(DescriptorKeys keys,
                                                    std::span<const SharedDescriptor> descriptors);

  SharedState state_;
  Layout& layout_;
  SharedDescriptor socket_;
  ConfigurationLog configuration_;
  CommittedRangeTable committed_ranges_;
  Callback<void()> on_close_;
};

}  // namespace remora::vhost
