#include "frontend/vhost_user_blk/session.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/status_macros.h"

namespace remora::vhost {
namespace {

// QEMU sends a ring's messages without waiting, inside a migration's pause.
constexpr size_t kBatchMessageCount = 64;
// Saving the state after each message would lengthen that pause.
constexpr Duration kSaveDelay = 2ms;

}  // namespace

Session::Session(Reactor& reactor, ExportContext& context, Keeper* keeper, State state)
    : reactor_(reactor),
      context_(context),
      keeper_(keeper),
      socket_(state.socket),
      save_timer_(reactor),
      executor_(context, memory_, state.committed_blocks),
      backend_(Queue::Environment{reactor, context, memory_, executor_}) {
  reactor_.add_descriptor(socket_->get(), EPOLLIN, *this);
  invalidate_saved_state();
  close_on_error(restore_state(std::move(state)));
}

Session::~Session() {
  if (is_connected()) reactor_.remove_descriptor(socket_->get(), *this);
}

std::optional<Session::State> Session::get_state() const {
  if (!is_connected()) return std::nullopt;
  return State{socket_,
               configuration_.list_messages(),
               deferred_message_,
               reader_.get_partial_message(),
               backend_->has_started_guest(),
               needs_keeper(),
               executor_.list_committed_blocks(),
               backend_->has_unreported_resume()};
}

const FileDescriptor* Session::get_request_socket() const {
  return is_connected() && backend_->has_inflight_region() ? socket_.get() : nullptr;
}

absl::Status Session::restore_state(State state) {
  for (const Message& message : state.configuration) {
    Message unsent_reply;
    REMORA_RETURN_IF_ERROR(apply_message(message, unsent_reply).status());
    backend_->reset_announced_size();
  }
  if (state.has_started_guest) backend_->restore_started_guest(state.has_unreported_resume);
  reader_.continue_message(std::move(state.partial_message));
  if (!state.unanswered_request) return absl::OkStatus();
  return answer_message(*std::move(state.unanswered_request));
}

void Session::update() {
  if (!is_connected()) return;
  if (memory_.has_failed()) return close_on_error(check_memory());
  backend_->resume_queues();
  if (!deferred_message_) return;
  const absl::Status status = answer_message(*std::exchange(deferred_message_, {}));
  if (!deferred_message_) reactor_.modify_descriptor(socket_->get(), EPOLLIN, *this);
  close_on_error(status);
}

void Session::announce_size() {
  if (is_connected()) backend_->announce_size();
}

void Session::handle_events(uint32_t /*events*/) {
  // While a message is deferred, the only events are a hang-up and an error.
  close_on_error(deferred_message_ ? absl::UnavailableError("") : receive_messages());
}

absl::Status Session::receive_messages() {
  invalidate_saved_state();
  for (size_t count = 0; count < kBatchMessageCount && !deferred_message_; ++count) {
    REMORA_ASSIGN_OR_RETURN(std::optional<Message> message, reader_.read_message(socket_->get()));
    if (!message) break;
    REMORA_RETURN_IF_ERROR(answer_message(*std::move(message)));
  }
  return absl::OkStatus();
}

absl::Status Session::answer_message(Message message) {
  if (message.header.type == kResumeKeptConnection) return resume_kept_connection(message);
  hold_.reset();
  Message reply{.header = {message.header.type, kFlagVersion | kFlagReply}};
  REMORA_ASSIGN_OR_RETURN(const Backend::Outcome outcome, apply_message(message, reply));
  if (outcome == Backend::Outcome::kDeferred) {
    deferred_message_ = std::move(message);
    reactor_.modify_descriptor(socket_->get(), 0, *this);
    return absl::OkStatus();
  }
  invalidate_saved_state();
  if (outcome == Backend::Outcome::kStopped) return send_last_stop_reply(reply);
  if (outcome == Backend::Outcome::kApplied) {
    if ((message.header.flags & kFlagNeedsReply) == 0) return absl::OkStatus();
    reply.append(uint64_t{0});
  }
  return send_message(socket_->get(), reply);
}

// A disconnection between the clearing of the marks and QEMU's reading of the log would go
// undetected. With the hold, a crash there leaves QEMU waiting for the payload, or unaffected.
absl::Status Session::send_last_stop_reply(const Message& reply) {
  REMORA_RETURN_IF_ERROR(check_memory());
  REMORA_ASSIGN_OR_RETURN(hold_, ConnectionHold::create(socket_));
  REMORA_RETURN_IF_ERROR(send_with_descriptors(socket_->get(), view_struct(reply.header),
                                               {&hold_->get_descriptor(), 1}));
  backend_->clear_log_marks();
  REMORA_RETURN_IF_ERROR(send_with_descriptors(socket_->get(), reply.payload, {}));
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
  }
  absl::StatusOr<Backend::Outcome> outcome = backend_->handle_message(message, reply);
  if (outcome.ok()) {
    if (*outcome != Backend::Outcome::kDeferred) configuration_.record_message(message);
    return outcome;
  }
  return absl::InvalidArgumentError(fmt::format("request={}: {}",
                                                static_cast<uint32_t>(message.header.type),
                                                std::string(outcome.status().message())));
}

// Ends this connection, which tells the keeper that its state has been taken.
absl::Status Session::resume_kept_connection(const Message& message) {
  ucred peer{};
  socklen_t size_bytes = sizeof peer;
  if (keeper_ == nullptr ||
      getsockopt(socket_->get(), SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes) != 0 ||
      peer.uid != geteuid()) {
    return absl::PermissionDeniedError("only the daemon's user may return a kept connection");
  }
  REMORA_ASSIGN_OR_RETURN(const SharedDescriptor saved_state, message.get_descriptor());
  REMORA_RETURN_IF_ERROR(keeper_->resume_state(*saved_state));
  return absl::UnavailableError("");
}

void Session::invalidate_saved_state() {
  saved_state_.reset();
  if (keeper_ != nullptr) save_timer_.start(kSaveDelay, [this] { save_state(); });
}

void Session::save_state() {
  std::optional<State> state = get_state();
  if (!state || !state->needs_keeper) return keeper_->handle_unkept_connection();
  state->committed_blocks.clear();  // Later requests reuse the keys while the state is saved.
  absl::StatusOr<SharedDescriptor> descriptor = keeper_->save_state(*std::move(state));
  if (descriptor.ok()) {
    saved_state_.emplace(*std::move(descriptor));
  } else {
    spdlog::warn("volume {}: a crash would close its vhost-user connection: {}", context_.name,
                 std::string(descriptor.status().message()));
  }
}

void Session::close_on_error(const absl::Status& status) {
  if (status.ok()) return;
  if (!absl::IsUnavailable(status)) {
    spdlog::warn("closing a vhost-user connection of volume {}: {}", context_.name,
                 std::string(status.message()));
  }
  executor_.abandon_requests();
  save_timer_.cancel();
  saved_state_.reset();
  backend_.reset();
  hold_.reset();
  deferred_message_.reset();
  configuration_ = {};
  memory_ = {};  // Last, so that the thread that unmaps a file also frees it.
  reactor_.remove_descriptor(socket_->get(), *this);
  socket_.reset();
  if (keeper_ != nullptr) keeper_->handle_unkept_connection();
  context_.schedule_update();
}

}  // namespace remora::vhost
