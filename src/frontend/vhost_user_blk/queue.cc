#include "frontend/vhost_user_blk/queue.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "os/shared_eventfd.h"

namespace remora::vhost {
namespace {

// What one iteration takes from a ring, so that a guest delays the others by a bounded time.
constexpr size_t kBatchRequestCount = 32;
constexpr size_t kBatchBytes = 256 * kKiB;
// About a millisecond of an otherwise idle reactor. Idle rings must not slow a busy one.
constexpr uint32_t kMaxEmptyPollCount = 2048;
constexpr Duration kLimitPollInterval = 10ms;

}  // namespace

Queue::~Queue() {
  set_state(State::kWaiting);
  set_kick_descriptor(nullptr);
}

absl::Status Queue::set_size(uint32_t size) {
  if (!std::has_single_bit(size) || size > kMaxRingSize) {
    return absl::InvalidArgumentError(
        fmt::format("ring_size={} is not a power of two up to {}", size, kMaxRingSize));
  }
  if (is_started()) return absl::FailedPreconditionError("the ring is started");
  size_ = size;
  return absl::OkStatus();
}

absl::Status Queue::set_addresses(const RingAddresses& addresses) {
  addresses_ = addresses;
  REMORA_RETURN_IF_ERROR(remap_ring());
  if (is_running()) ring_->update_log_mark();
  return absl::OkStatus();
}

absl::Status Queue::remap_ring() {
  return ring_ ? ring_->set_addresses(addresses_) : absl::OkStatus();
}

// QEMU replaces the descriptor without waiting for a reply, so it may miss an interrupt on the old.
void Queue::set_call_descriptor(SharedDescriptor descriptor) {
  call_ = std::move(descriptor);
  if (is_running()) send_interrupt();
}

void Queue::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  if (!is_running()) return;
  ring_->update_log_mark();
  ring_->mark_served();  // The keeper takes no chain.
  start_polling();
  send_interrupt();  // The previous daemon may have ended between a publication and its interrupt.
}

absl::Status Queue::start(SharedDescriptor kick, InflightRecord& record, StartOptions options) {
  if (size_ == 0) return absl::FailedPreconditionError("the ring has no size");
  if (!is_started()) {
    SplitRing ring(environment_.memory, record, size_, options.has_event_index);
    REMORA_RETURN_IF_ERROR(ring.set_addresses(addresses_));
    REMORA_RETURN_IF_ERROR(ring.check_migrated_state(base_index_));
    ring_.emplace(std::move(ring)).recover_state(options.is_reconnection);
    environment_.executor.get_committed_ranges().retain_requests(
        index_, [this](uint16_t head_index) { return ring_->is_recovered_head(head_index); });
  }
  set_kick_descriptor(std::move(kick));
  set_enabled(is_enabled_);
  return absl::OkStatus();
}

std::optional<uint16_t> Queue::try_stop(uint64_t known_size_bytes) {
  if (!is_started()) return stopped_index_;
  is_stopping_ = true;
  // The index that is returned counts the recovered requests, so they must complete too.
  const bool executes_requests = environment_.context.executes_requests;
  const bool has_recovered_requests = executes_requests && ring_->has_recovered_chains();
  if (has_recovered_requests) start_polling();
  if (request_count_ > 0) environment_.context.device.expedite_requests();
  if (has_recovered_requests || request_count_ > 0) return std::nullopt;
  publish_completions();
  set_state(State::kWaiting);
  set_kick_descriptor(nullptr);
  stopped_index_ =
      executes_requests ? ring_->get_available_index() : ring_->requeue_recovered_chains();
  // A previous process may have been killed between a store and its entry in the log.
  ring_->log_used_ring();
  if (known_size_bytes != 0) ring_->set_size_mark(known_size_bytes);
  ring_.reset();
  is_stopping_ = is_halted_ = false;
  return stopped_index_;
}

void Queue::resume_if_blocked() {
  if (state_ == State::kBlocked) set_state(State::kPolling);
}

void Queue::handle_events(uint32_t /*events*/) {
  clear_eventfd(kick_->get());
  start_polling();
  if (state_ == State::kPolling) poll();
}

void Queue::set_state(State state) {
  if (state == state_) return;
  if (state_ == State::kPolling) environment_.reactor.remove_poller(*this);
  if (state == State::kPolling) environment_.reactor.add_poller(*this);
  state_ = state;
  empty_poll_count_ = 0;
}

void Queue::start_polling() {
  if (state_ != State::kWaiting) return;
  // A disabled ring is not written: QEMU has not sent its log yet.
  if (is_enabled_) ring_->disable_notifications();
  set_state(State::kPolling);
}

bool Queue::try_stop_polling() {
  if (accepts_new_requests()) ring_->enable_notifications();
  if (has_requests()) {
    ring_->disable_notifications();
    return false;
  }
  set_state(State::kWaiting);
  return true;
}

bool Queue::has_requests() const {
  if (!unfinished_requests_.empty()) return true;
  return accepts_new_requests() ? ring_->has_chains()
                                : is_stopping_ && ring_->has_recovered_chains();
}

bool Queue::prepare_sleep() { return has_requests() || !try_stop_polling() ? poll() : false; }

bool Queue::poll() {
  size_t request_count = 0;
  size_t payload_bytes = 0;
  while (state_ == State::kPolling && has_requests()) {
    // Every recovered mutation must block reads before the device serves, also without capacity.
    if (ring_->has_recovered_chains() && environment_.executor.can_recover_request()) {
      take_request();
      ++request_count;
      continue;
    }
    std::optional<RequestExecutor::RequestSlot> slot;
    if (!unfinished_requests_.empty()) slot = unfinished_requests_.front();
    if (!(slot && environment_.executor.is_recovered_mutation(*slot)) &&
        (request_count >= kBatchRequestCount || payload_bytes >= kBatchBytes))
      break;
    const bool is_new_request = !slot && !ring_->has_recovered_chains();
    if ((!is_new_request || check_new_request()) && environment_.executor.check_capacity(slot)) {
      const RequestExecutor::Progress progress = slot ? submit_next_part() : take_request();
      payload_bytes += progress.payload_bytes;
      ++request_count;
    } else {
      set_state(State::kBlocked);
    }
  }
  if (request_count > 0) {
    if (is_stopping_) environment_.context.device.expedite_requests();
    empty_poll_count_ = 0;
  } else if (state_ == State::kPolling && ++empty_poll_count_ >= kMaxEmptyPollCount) {
    try_stop_polling();
  }
  return request_count > 0;
}

bool Queue::check_new_request() {
  // It may be beyond the size that the device has before the switchover.
  if (environment_.context.is_awaiting_switchover) return false;
  // The next stop would expedite it too. A stop does not wait for a request in the ring.
  if (!environment_.context.device.has_exceeded_limits()) return true;
  limit_timer_.start(kLimitPollInterval, [this] { resume_if_blocked(); });
  return false;
}

RequestExecutor::Progress Queue::take_request() {
  DescriptorChain chain;
  const absl::Status status = ring_->take_chain(chain);
  if (status.ok()) {
    ++request_count_;
    const auto progress = environment_.executor.execute_request(std::move(chain), *this);
    if (const auto slot = progress.unfinished_request) {
      environment_.executor.is_recovered_mutation(*slot) ? unfinished_requests_.push_front(*slot)
                                                         : unfinished_requests_.push_back(*slot);
    }
    return progress;
  }
  if (!std::exchange(has_logged_violation_, true)) {
    spdlog::warn("volume {}: vhost-user queue {} is halted until the guest resets it: {}",
                 environment_.context.name, index_, std::string(status.message()));
  }
  is_halted_ = true;
  environment_.context.schedule_update();
  return {};
}

RequestExecutor::Progress Queue::submit_next_part() {
  const auto progress = environment_.executor.submit_next_part(unfinished_requests_.front());
  if (!progress.unfinished_request) unfinished_requests_.pop_front();
  return progress;
}

void Queue::handle_progress(uint16_t head_index, uint8_t completed_part_count) {
  ring_->record_progress(head_index, completed_part_count);
}

void Queue::handle_completion(uint16_t head_index, uint32_t written_bytes) {
  ring_->complete_chain(head_index, written_bytes);
  if (--request_count_ == 0 && is_stopping_) environment_.context.schedule_update();
  if (std::exchange(is_publication_scheduled_, true)) return;
  environment_.reactor.schedule_flush(IoLoop::FlushPhase::kShortOutput, lifetime_.guard([this] {
    is_publication_scheduled_ = false;
    if (is_started()) publish_completions();
  }));
}

void Queue::publish_completions() {
  if (environment_.memory.has_failed()) return environment_.context.schedule_update();
  if (ring_->publish_chains()) send_interrupt();
}

void Queue::send_interrupt() {
  if (call_) signal_eventfd(call_->get());
}

void Queue::set_kick_descriptor(SharedDescriptor kick) {
  if (kick_) environment_.reactor.remove_descriptor(kick_->get(), *this);
  kick_ = std::move(kick);
  // With EFD_SEMAPHORE, a read does not end the readiness.
  if (kick_) environment_.reactor.add_descriptor(kick_->get(), EPOLLIN | EPOLLET, *this);
}

}  // namespace remora::vhost
