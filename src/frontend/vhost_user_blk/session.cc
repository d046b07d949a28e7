#include "frontend/vhost_user_blk/session.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "os/socket_access.h"

namespace remora::vhost {
namespace {

// QEMU sends a ring's messages without waiting, inside a migration's pause.
constexpr size_t kBatchMessageCount = 64;
constexpr Duration kReleasePollInterval = 10ms;

}  // namespace

Session::Session(IoLoop& reactor, ExportContext& context, Registry* registry,
                 ConnectionRecord::Pointer record, std::shared_ptr<MappingBudget> budget)
    : reactor_(reactor),
      context_(context),
      registry_(registry),
      record_(std::move(record)),
      record_lock_(record_->acquire_lock()),
      budget_(std::move(budget)),
      memory_(budget_),
      executor_(context, memory_, record_->get_committed_ranges()),
      backend_(Queue::Environment{reactor, context, memory_, executor_}) {
  reactor_.add_descriptor(record_->get_socket().get(), EPOLLIN, *this);
  reactor_.add_move_listener(*this);
  close_on_error(restore_state());
}

Session::~Session() {
  hold_.reset();  // It must not have the socket's last reference.
  if (is_connected()) release_record()->close_connection();
}

ConnectionRecord::Pointer Session::release_record() {
  if (!is_connected()) return nullptr;
  release_timer_.cancel();
  reactor_.remove_descriptor(record_->get_socket().get(), *this);
  reactor_.remove_move_listener(*this);
  record_lock_.unlock();
  return std::move(record_);
}

const FileDescriptor* Session::get_request_socket() const {
  return is_connected() && backend_->has_inflight_region() ? &record_->get_socket() : nullptr;
}

absl::Status Session::restore_state() {
  record_->set_suspended(false);
  for (const Message& message : record_->list_configuration()) {
    Message unsent_reply;
    REMORA_RETURN_IF_ERROR(apply_message(message, unsent_reply).status());
    backend_->reset_announced_size();
  }
  const ConnectionRecord::GuestHistory history = record_->get_guest_history();
  if (history.has_started) backend_->restore_started_guest(history.has_unreported_resume);
  save_attachment();
  record_->set_guest_history(get_guest_history());
  REMORA_ASSIGN_OR_RETURN(std::optional<Message> message, record_->get_received_message());
  return message ? answer_message(*std::move(message)) : absl::OkStatus();
}

void Session::update() {
  if (!is_connected()) return;
  if (memory_.has_failed()) return close_on_error(check_memory());
  backend_->resume_queues();
  if (!deferred_message_) return;
  const absl::Status status = answer_message(*std::exchange(deferred_message_, {}));
  if (!deferred_message_) reactor_.modify_descriptor(record_->get_socket().get(), EPOLLIN, *this);
  close_on_error(status);
}

void Session::announce_size() {
  if (is_connected()) backend_->announce_size();
}

void Session::handle_events(uint32_t /*events*/) {
  // While no message is read, the only events are a hang-up and an error.
  const bool is_reading = !deferred_message_ && !release_timer_.is_running();
  close_on_error(is_reading ? receive_messages() : absl::UnavailableError(""));
}

absl::Status Session::receive_messages() {
  for (size_t count = 0; count < kBatchMessageCount && !deferred_message_; ++count) {
    if (record_->is_release_queue_full() || budget_->is_release_queue_full()) {
      wait_for_releases();
      break;
    }
    REMORA_ASSIGN_OR_RETURN(std::optional<Message> message, record_->receive_message());
    if (!message) break;
    REMORA_RETURN_IF_ERROR(answer_message(*std::move(message)));
  }
  return absl::OkStatus();
}

// A delay of the releasing thread also fills its queue, and a disconnection discards the dirty log.
void Session::wait_for_releases() {
  reactor_.modify_descriptor(record_->get_socket().get(), 0, *this);
  release_timer_.start(kReleasePollInterval, [this] {
    reactor_.modify_descriptor(record_->get_socket().get(), EPOLLIN, *this);
  });
}

absl::Status Session::answer_message(Message message) {
  if (message.header.type == kResumeKeptConnection) return resume_kept_connection(message);
  hold_.reset();
  Message reply{.header = {message.header.type, kFlagVersion | kFlagReply}};
  REMORA_ASSIGN_OR_RETURN(const Backend::Outcome outcome, apply_message(message, reply));
  if (outcome == Backend::Outcome::kDeferred) {
    deferred_message_ = std::move(message);
    reactor_.modify_descriptor(record_->get_socket().get(), 0, *this);
    return absl::OkStatus();
  }
  // The keeper must not report a smaller size than this reply.
  if (message.header.type == RequestType::kGetConfig) save_attachment();
  if (outcome == Backend::Outcome::kApplied && (message.header.flags & kFlagNeedsReply) == 0) {
    record_->begin_reply(/*reply_bytes=*/0, get_guest_history());
  } else {
    if (outcome == Backend::Outcome::kApplied) reply.append(uint64_t{0});
    REMORA_RETURN_IF_ERROR(send_reply(reply, outcome == Backend::Outcome::kStopped));
  }
  return record_->finish_message();
}

absl::Status Session::send_reply(const Message& reply, bool is_last_stop) {
  const std::vector<std::byte> bytes = encode_message(reply);
  record_->begin_reply(bytes.size(), get_guest_history());
  if (!is_last_stop) return record_->send_reply_prefix(bytes, reply.descriptors);
  // If every holder of the record were killed between the clearing of the marks and QEMU's reading
  // of the log, the disconnection would go undetected. With the hold, QEMU sees none.
  REMORA_RETURN_IF_ERROR(check_memory());
  REMORA_ASSIGN_OR_RETURN(hold_, record_->create_hold());
  REMORA_RETURN_IF_ERROR(
      record_->send_reply_prefix(view_struct(reply.header), {&hold_->get_descriptor(), 1}));
  backend_->clear_log_marks();
  REMORA_RETURN_IF_ERROR(record_->send_reply_prefix(bytes, {}));
  if (!backend_->expects_status_reset()) hold_.reset();
  return absl::OkStatus();
}

absl::Status Session::check_memory() const {
  if (!memory_.has_failed()) return absl::OkStatus();
  return absl::DataLossError(
      "a shared memory file was truncated, or the dirty-page log is too small");
}

absl::StatusOr<Backend::Outcome> Session::apply_message(const Message& message, Message& reply) {
  // A client that keeps no in-flight region gets a private one.
  if (message.header.type == RequestType::kSetRingKick && !backend_->has_inflight_region()) {
    Message region{.header = {RequestType::kSetInflightRegion}};
    region.append(InflightDescription{InflightRegion::kRange});
    REMORA_ASSIGN_OR_RETURN(region.descriptors.emplace_back(), InflightRegion::create_file());
    REMORA_RETURN_IF_ERROR(apply_message(region, reply).status());
    REMORA_RETURN_IF_ERROR(record_->add_configuration(region));
  }
  absl::StatusOr<Backend::Outcome> outcome = backend_->handle_message(message, reply);
  if (outcome.ok()) return outcome;
  return absl::InvalidArgumentError(fmt::format("request={}: {}",
                                                static_cast<uint32_t>(message.header.type),
                                                std::string(outcome.status().message())));
}

// Ends this connection, which tells the keeper that its state has been taken.
absl::Status Session::resume_kept_connection(const Message& message) {
  if (registry_ == nullptr || !has_privileged_peer(record_->get_socket().get())) {
    return absl::PermissionDeniedError("only the daemon's user may return a kept connection");
  }
  REMORA_ASSIGN_OR_RETURN(const SharedDescriptor restart_state, message.get_descriptor());
  REMORA_RETURN_IF_ERROR(registry_->resume_kept_connection(*restart_state));
  return absl::UnavailableError("");
}

ConnectionRecord::GuestHistory Session::get_guest_history() const {
  return {backend_->has_started_guest(), backend_->has_unreported_resume()};
}

void Session::save_attachment() {
  if (is_connected() && registry_ != nullptr) registry_->save_attachment(*record_);
}

void Session::close_on_error(const absl::Status& status) {
  if (status.ok()) return;
  if (!absl::IsUnavailable(status)) {
    spdlog::warn("closing a vhost-user connection of volume {}: {}", context_.name,
                 std::string(status.message()));
  }
  executor_.abandon_requests();
  backend_.reset();
  hold_.reset();
  deferred_message_.reset();
  release_record()->close_connection();
  memory_ = GuestMemory();
  context_.schedule_update();
}

}  // namespace remora::vhost
