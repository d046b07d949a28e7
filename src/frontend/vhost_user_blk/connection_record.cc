#include "frontend/vhost_user_blk/connection_record.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <set>

#include "base/status_macros.h"
#include "os/release_queue.h"
#include "os/system_error.h"

namespace remora::vhost {
namespace {

constexpr uint64_t kSocketKey = 0;
constexpr uint64_t kHoldKey = 1;
// Also the first key of the first message. A message's descriptors are stored before their count is
// validated.
constexpr uint64_t kKeysPerMessage = kMaxRegionCount + kMaxDescriptorsPerMessage;

bool has_hung_up(const FileDescriptor& socket) {
  pollfd event{.fd = socket.get()};
  return poll(&event, 1, /*timeout=*/0) > 0;
}

// `call` has no control buffer.
bool has_discarded_descriptors(const mmsghdr& call) {
  return (call.msg_hdr.msg_flags & MSG_CTRUNC) != 0;
}

void erase_descriptors_except(DescriptorMap& descriptors, const std::set<SharedDescriptor>& used) {
  for (const auto& [key, descriptor] : DescriptorMap::Entries(descriptors.get_entries())) {
    if (!used.contains(descriptor)) descriptors.erase_descriptor(key);
  }
}

}  // namespace

// Of the current message.
struct ConnectionRecord::Progress {
  // recvmmsg() and sendmmsg() store their byte counts here before a fatal signal takes effect. The
  // result of any other call would be lost with the process.
  mmsghdr receive_call;
  mmsghdr send_call;
  // These three exclude the two calls.
  uint64_t received_bytes;
  uint64_t sent_bytes;
  DescriptorKeys keys;
  DescriptorKeys keys_after_receive_call;
  uint64_t reply_bytes;
  bool has_begun_reply;
  GuestHistory history;
  GuestHistory history_after_reply;
};

// A daemon reads what the previous version wrote, so a change needs a new version and a conversion.
struct ConnectionRecord::Layout {
  struct Attachment {
    std::chrono::steady_clock::time_point save_time;
    VolumeId volume_id;
    uint64_t device_bytes;
    uint64_t state_bytes;
    std::array<char, 64 * kKiB> state;
  };

  DoubleBuffered<Progress> progress;
  StoredMessage current_message;
  uint64_t last_allocated_key;
  AttachmentId attachment_id;
  bool is_suspended;
  bool has_created_hold;  // Padding in version 0.5.0.
  ConfigurationLog::Layout configuration;
  DoubleBuffered<Attachment> attachment;
  CommittedRangeTable::Layout committed_ranges;
};

SharedState::Format ConnectionRecord::get_format() {
  return {"remora-connection", /*version=*/1, sizeof(Layout)};
}

ConnectionRecord::ConnectionRecord(SharedState state)
    : state_(std::move(state)),
      layout_(state_.get_layout<Layout>()),
      configuration_(layout_.configuration, state_.get_descriptors()),
      committed_ranges_(layout_.committed_ranges) {
  // A fatal signal would interrupt the kernel's store of a byte count to a page in swap.
  mlock(&layout_.progress, sizeof layout_.progress);
}

absl::StatusOr<ConnectionRecord::Pointer> ConnectionRecord::create(SharedDescriptor socket) {
  REMORA_ASSIGN_OR_RETURN(SharedState state, SharedState::create(get_format()));
  state.get_descriptors().set_closer(socket->get_closer() ? socket->get_closer()
                                                          : ReleaseQueue::create());
  REMORA_RETURN_IF_ERROR(state.get_descriptors().set_descriptor(kSocketKey, socket));
  Pointer record(new ConnectionRecord(std::move(state)));
  record->socket_ = std::move(socket);
  record->store_progress({.keys = record->allocate_keys()});
  return record;
}

absl::StatusOr<ConnectionRecord::Pointer> ConnectionRecord::open(SharedDescriptor handle) {
  REMORA_ASSIGN_OR_RETURN(const SharedState state,
                          SharedState::open(get_format(), std::move(handle)));
  const std::scoped_lock lock(state.get_mutex());
  Pointer record(new ConnectionRecord(state));
  REMORA_RETURN_IF_ERROR(record->recover_state());
  return record;
}

absl::Status ConnectionRecord::recover_state() {
  DescriptorMap& descriptors = state_.get_descriptors();
  descriptors.set_closer(ReleaseQueue::create());
  REMORA_RETURN_IF_ERROR(descriptors.load_entries());
  const ConnectionHold ended_hold(descriptors.find_descriptor(kHoldKey));
  socket_ = descriptors.find_descriptor(kSocketKey);
  if (!socket_ || has_hung_up(*socket_)) {
    close_connection();
    return absl::NotFoundError("the connection is closed");
  }
  // The client may have freed a ring after the reply, so the message must not be handled again.
  const Progress progress = load_progress();
  if (progress.has_begun_reply && progress.sent_bytes == progress.reply_bytes)
    REMORA_RETURN_IF_ERROR(finish_message());

  std::set<SharedDescriptor> used{socket_};
  for (const Message& message : configuration_.list_messages(/*has_started_guest=*/false))
    used.insert(message.descriptors.begin(), message.descriptors.end());
  const DescriptorKeys keys = load_progress().keys;
  for (uint64_t index = 0; index < keys.key_count; ++index)
    used.insert(descriptors.find_descriptor(keys.first_key + index));
  erase_descriptors_except(descriptors, used);
  return absl::OkStatus();
}

ConnectionRecord::Progress ConnectionRecord::load_progress() const {
  Progress progress = layout_.progress.get_current();
  if (has_discarded_descriptors(progress.receive_call))
    progress.keys = progress.keys_after_receive_call;
  progress.received_bytes += std::exchange(progress.receive_call, {}).msg_len;
  progress.sent_bytes += std::exchange(progress.send_call, {}).msg_len;
  return progress;
}

ConnectionRecord::Progress& ConnectionRecord::store_progress(const Progress& progress) {
  layout_.progress.get_next() = progress;
  layout_.progress.publish_next();
  return layout_.progress.get_current();
}

absl::StatusOr<std::optional<Message>> ConnectionRecord::receive_message() {
  while (true) {
    REMORA_ASSIGN_OR_RETURN(const MutableBytes missing, get_missing_bytes());
    if (missing.empty()) return get_received_message();
    REMORA_ASSIGN_OR_RETURN(const bool has_received, receive_bytes(missing));
    if (!has_received) return std::nullopt;
  }
}

absl::StatusOr<std::optional<Message>> ConnectionRecord::get_received_message() const {
  REMORA_ASSIGN_OR_RETURN(const MutableBytes missing, get_missing_bytes());
  if (!missing.empty()) return std::nullopt;
  return layout_.current_message.decode(load_progress().keys, state_.get_descriptors());
}

absl::StatusOr<MutableBytes> ConnectionRecord::get_missing_bytes() const {
  StoredMessage& message = layout_.current_message;
  const Progress progress = load_progress();
  REMORA_RETURN_IF_ERROR(validate_descriptor_count(progress.keys.key_count));
  const size_t received_bytes = progress.received_bytes;
  size_t size_bytes = sizeof(MessageHeader);
  if (received_bytes >= size_bytes) {
    REMORA_RETURN_IF_ERROR(validate_header(message.header));
    size_bytes += message.header.payload_bytes;
  }
  return view_mutable_struct(message)
      .first(size_bytes)
      .subspan(std::min(received_bytes, size_bytes));
}

// Descriptors are stored before their bytes are consumed, so this process never has the only copy.
absl::StatusOr<bool> ConnectionRecord::receive_bytes(MutableBytes destination) {
  // A client can take this socket out of a hold, and receive from it between the peek and the read.
  // The read then drops descriptors that the peek has not returned.
  std::optional<LingerInterrupter> interrupter;
  if (layout_.has_created_hold) interrupter.emplace();
  const std::shared_ptr<DescriptorCloser>& closer = state_.get_descriptors().get_closer();
  std::vector<SharedDescriptor> descriptors;
  REMORA_ASSIGN_OR_RETURN(const size_t size_bytes,
                          peek_with_descriptors(socket_->get(), destination, descriptors, closer));
  if (size_bytes == 0) return false;
  Progress progress = load_progress();
  REMORA_ASSIGN_OR_RETURN(progress.keys_after_receive_call,
                          append_descriptors(progress.keys, descriptors));
  iovec vector{destination.data(), size_bytes};
  progress.receive_call.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1};
  mmsghdr& call = store_progress(progress).receive_call;
  if (recvmmsg(socket_->get(), &call, 1, MSG_DONTWAIT, nullptr) < 0)
    return make_errno_status("recvmmsg");
  // A peek also returns the descriptors of the bytes that follow it.
  for (size_t index = 0; index < descriptors.size() && !has_discarded_descriptors(call); ++index)
    state_.get_descriptors().erase_descriptor(progress.keys.first_key + progress.keys.key_count +
                                              index);
  return true;
}

void ConnectionRecord::begin_reply(size_t reply_bytes, GuestHistory history) {
  Progress progress = load_progress();
  progress.has_begun_reply = true;
  progress.reply_bytes = reply_bytes;
  progress.history_after_reply = history;
  store_progress(progress);
}

// A client has at most one request outstanding, so its socket is never full.
absl::Status ConnectionRecord::send_reply_prefix(Bytes prefix,
                                                 std::span<const SharedDescriptor> descriptors) {
  const Progress progress = load_progress();
  if (progress.sent_bytes >= prefix.size()) return absl::OkStatus();
  if (progress.sent_bytes > 0) descriptors = {};
  return send_with_descriptors(socket_->get(), prefix.subspan(progress.sent_bytes), descriptors,
                               store_progress(progress).send_call);
}

absl::Status ConnectionRecord::finish_message() {
  const Progress progress = load_progress();
  configuration_.record_message(layout_.current_message, progress.keys);
  store_progress({.keys = allocate_keys(), .history = progress.history_after_reply});
  // The previous table may have the last reference to memory that the guest has unplugged.
  if (layout_.current_message.header.type == RequestType::kSetMemoryTable &&
      progress.history.has_started) {
    return state_.get_descriptors().compact_log();
  }
  return absl::OkStatus();
}

DescriptorKeys ConnectionRecord::allocate_keys() {
  store_in_order(layout_.last_allocated_key, layout_.last_allocated_key + kKeysPerMessage);
  return {.first_key = layout_.last_allocated_key};
}

absl::StatusOr<DescriptorKeys> ConnectionRecord::append_descriptors(
    DescriptorKeys keys, std::span<const SharedDescriptor> descriptors) {
  for (const SharedDescriptor& descriptor : descriptors) {
    REMORA_RETURN_IF_ERROR(
        state_.get_descriptors().set_descriptor(keys.first_key + keys.key_count++, descriptor));
  }
  return keys;
}

std::vector<Message> ConnectionRecord::list_configuration() const {
  return configuration_.list_messages(get_guest_history().has_started);
}

absl::Status ConnectionRecord::add_configuration(const Message& message) {
  REMORA_ASSIGN_OR_RETURN(const DescriptorKeys keys,
                          append_descriptors(allocate_keys(), message.descriptors));
  configuration_.record_message(StoredMessage::encode(message), keys);
  return absl::OkStatus();
}

absl::Status ConnectionRecord::set_received_message(const Message& message, size_t received_bytes) {
  Progress progress = load_progress();
  REMORA_ASSIGN_OR_RETURN(progress.keys, append_descriptors(progress.keys, message.descriptors));
  layout_.current_message = StoredMessage::encode(message);
  progress.received_bytes = received_bytes;
  store_progress(progress);
  return absl::OkStatus();
}

ConnectionRecord::GuestHistory ConnectionRecord::get_guest_history() const {
  return load_progress().history;
}

void ConnectionRecord::set_guest_history(GuestHistory history) {
  Progress progress = load_progress();
  progress.history = history;
  store_progress(progress);
}

absl::StatusOr<std::unique_ptr<ConnectionHold>> ConnectionRecord::create_hold() {
  store_in_order(layout_.has_created_hold, true);
  REMORA_ASSIGN_OR_RETURN(auto hold, ConnectionHold::create(socket_));
  REMORA_RETURN_IF_ERROR(state_.get_descriptors().set_descriptor(kHoldKey, hold->get_descriptor()));
  return hold;
}

AttachmentId ConnectionRecord::get_attachment_id() const { return layout_.attachment_id; }

void ConnectionRecord::set_attachment_id(AttachmentId id) { layout_.attachment_id = id; }

ConnectionRecord::SavedAttachment ConnectionRecord::load_attachment() const {
  const Layout::Attachment& saved = layout_.attachment.get_current();
  return {{saved.volume_id, {saved.state.data(), saved.state_bytes}, saved.device_bytes},
          saved.save_time};
}

void ConnectionRecord::save_attachment(const SuspendedAttachment& attachment) {
  Layout::Attachment& saved = layout_.attachment.get_next();
  if (attachment.state.size() > saved.state.size()) {
    return spdlog::error("cannot save attachment {:016x}: state_bytes={} exceeds the maximum of {}",
                         layout_.attachment_id, attachment.state.size(), saved.state.size());
  }
  saved.save_time = std::chrono::steady_clock::now();
  saved.volume_id = attachment.volume_id;
  saved.device_bytes = attachment.size_bytes;
  saved.state_bytes = attachment.state.copy(saved.state.data(), saved.state.size());
  layout_.attachment.publish_next();
}

bool ConnectionRecord::is_suspended() const { return layout_.is_suspended; }

void ConnectionRecord::set_suspended(bool is_suspended) {
  store_in_order(layout_.is_suspended, is_suspended);
}

// A killed process may still have the socket open, so closing it would not notify the client.
void ConnectionRecord::close_connection() {
  if (socket_) shutdown(socket_->get(), SHUT_RDWR);
  erase_descriptors_except(state_.get_descriptors(), {});
  state_.get_descriptors().compact_log().IgnoreError();
  if (on_close_) on_close_();
}

}  // namespace remora::vhost
