#include "bench/load/guest.h"

#include <fmt/core.h>

#include <system_error>

namespace remora::bench {
namespace {

constexpr std::chrono::milliseconds kReconnectInterval{10};
// Replies are received between batches, so that a backlog does not delay their timestamps.
constexpr int kMaxArrivalsPerIteration = 4;
// In the order of Operation.
constexpr std::array kOperationNames = {"read", "write", "discard", "flush"};
constexpr std::array kOperationStatistics = {&Statistics::reads, &Statistics::writes,
                                             &Statistics::discards, &Statistics::flushes};

}  // namespace

Guest::Guest(Connection connection, VolumeModel& model, Seconds timeout,
             uint64_t request_memory_bytes)
    : model_(model),
      timeout_(timeout),
      memory_(request_memory_bytes),
      uri_(connection.get_uri()),
      connection_(std::move(connection)) {
  for (Request& request : requests_) {
    request.slot = static_cast<uint16_t>(free_requests_.size());
    request.memory = &memory_;
    request.handle_reply = [this, &request](int error_number) {
      handle_reply(request, error_number);
    };
    free_requests_.push_back(&request);
  }
  unsent_requests_.reserve(kMaxDepth);
}

void Guest::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  last_blocked_time_ = Clock::now();
  if (is_paused) switchover_end_time_ = Clock::time_point::max();
}

void Guest::insert_write() {
  if (workload_) workload_->insert_write(Clock::now());
}

std::optional<Connection> Guest::replace_connection(Connection connection) {
  std::optional<Connection> previous;
  if (get_pending_count() == 0 && !is_reconnecting_) previous.swap(connection_);
  close_connection();
  uri_ = connection.get_uri();
  connection_ = std::move(connection);
  return previous;
}

void Guest::send_due_requests(Clock::time_point now) {
  take_arrivals(now);
  if (get_pending_count() == 0) return;
  if (now - last_progress_time_ > timeout_) {
    fail_request(absl::DeadlineExceededError(
        fmt::format("{}: no request completed within timeout={} s{}{}", uri_, timeout_.count(),
                    last_connection_error_.ok() ? "" : "; last connection error: ",
                    std::string(last_connection_error_.message()))));
    close_connection();
    return;
  }
  if (!connection_ && now >= next_connect_time_) reconnect(now);
  while (connection_ && !is_reconnecting_ && !unsent_requests_.empty()) {
    Request* request = unsent_requests_.front();
    const bool has_data =
        request->operation == Operation::kRead || request->operation == Operation::kWrite;
    const auto buffer = memory_.allocate_buffer(has_data ? request->range.length_bytes : 0);
    if (!buffer) break;
    request->data = *buffer;
    unsent_requests_.erase(unsent_requests_.begin());
    send_request(*request);
  }
  if (!unsent_requests_.empty()) last_blocked_time_ = now;
}

Clock::time_point Guest::get_next_send_time() const {
  const Clock::time_point arrival_time = get_next_arrival_time();
  if (unsent_requests_.empty() || connection_) return arrival_time;
  return std::min(arrival_time, next_connect_time_);
}

pollfd Guest::get_poll_request() const {
  if (!connection_ || get_pending_count() == 0) return {.fd = -1};
  return connection_->get_poll_request();
}

void Guest::handle_events(int events) {
  if (connection_) update_connection_state(connection_->handle_events(events));
}

bool Guest::is_taking_arrivals() const {
  return workload_ && !workload_->is_finished() && !is_paused_ && failure_.ok();
}

Clock::time_point Guest::get_next_arrival_time() const {
  if (!workload_ || !is_taking_arrivals()) return Clock::time_point::max();
  return workload_->get_next_arrival_time(get_pending_count());
}

void Guest::take_arrivals(Clock::time_point now) {
  for (int count = 0; count < kMaxArrivalsPerIteration; ++count) {
    if (!workload_ || get_next_arrival_time() > now) return;
    if (get_pending_count() == 0) last_progress_time_ = now;
    Request* request = free_requests_.back();
    free_requests_.pop_back();
    const Arrival arrival = workload_->take_arrival(now);
    request->operation = arrival.operation;
    request->range = arrival.range;
    request->intended_time = arrival.intended_time;
    unsent_requests_.push_back(request);
  }
}

// A resent write gets a new write number, so a late effect of the first attempt is detected.
void Guest::send_request(Request& request) {
  if (!connection_) return;
  request.start = begin_request(request);
  const Clock::duration delay = Clock::now() - request.intended_time;
  statistics_->send_delay.record(delay);
  if (request.intended_time > last_blocked_time_) statistics_->lateness.record(delay);
  const absl::Status status = connection_->send_request(request);
  if (!status.ok() && connection_->get_state() == ConnectionState::kReady) {
    // libnbd refused it, for example because the export is read-only.
    fail_request(status);
    close_connection();
    return;
  }
  update_connection_state(status);
}

Tick Guest::begin_request(const Request& request) {
  switch (request.operation) {
    case Operation::kRead:
      return model_.begin_read(request.range);
    case Operation::kWrite:
      return model_.begin_write(request.range, request.data);
    case Operation::kDiscard:
      return model_.begin_discard(request.range);
    case Operation::kFlush:
      break;
  }
  return {};
}

void Guest::end_request(Request& request, bool is_successful) {
  if (!request.start) return;
  const Tick start = *request.start;
  request.start.reset();
  const auto outcome = is_successful ? WriteOutcome::kAcknowledged : WriteOutcome::kUnknown;
  switch (request.operation) {
    case Operation::kRead:
      if (!is_successful) {
        model_.cancel_read(request.range, start);
      } else if (auto status = model_.check_read(request.range, start, request.data);
                 !status.ok()) {
        ++counters_.wrong_read_count;
        record_failure(absl::DataLossError(uri_ + ": " + std::string(status.message())));
      }
      break;
    case Operation::kWrite:
      model_.end_write(request.range, start, outcome);
      break;
    case Operation::kDiscard:
      model_.end_discard(request.range, start, outcome);
      break;
    case Operation::kFlush:
      break;
  }
  memory_.release_buffer(request.data);
}

void Guest::handle_reply(Request& request, int error_number) {
  if (!request.start) return;
  const Clock::time_point now = Clock::now();
  last_progress_time_ = now;
  if (get_pending_count() >= kQueueDepth || !unsent_requests_.empty()) last_blocked_time_ = now;
  free_requests_.push_back(&request);
  end_request(request, error_number == 0);
  if (error_number == 0) {
    record_success(request, now);
    return;
  }
  fail_request(absl::UnavailableError(fmt::format(
      "{}: {} at offset={} length={} failed: {}", uri_,
      kOperationNames[static_cast<size_t>(request.operation)], request.range.offset_bytes,
      request.range.length_bytes, std::generic_category().message(error_number))));
}

void Guest::record_success(const Request& request, Clock::time_point now) {
  const auto [offset_bytes, length_bytes] = request.range;
  OperationStatistics& statistics =
      *statistics_.*kOperationStatistics[static_cast<size_t>(request.operation)];
  statistics.latency.record(now - request.intended_time);
  statistics.total_bytes += length_bytes;
  if (request.intended_time > switchover_end_time_ || is_paused_) {
    statistics_->max_latency = std::max(statistics_->max_latency, now - request.intended_time);
  }
  if (request.operation == Operation::kRead) counters_.read_bytes += length_bytes;
  if (request.operation != Operation::kWrite) return;
  if (!is_paused_) switchover_end_time_ = std::min(switchover_end_time_, now);
  if (!first_write_time_) first_write_time_ = now;
  if (changed_blocks_ == nullptr) return;
  const uint64_t end_block = divide_rounding_up(offset_bytes + length_bytes, kBlockBytes);
  for (uint64_t block = offset_bytes / kBlockBytes; block < end_block; ++block) {
    (*changed_blocks_)[block] = true;
  }
}

void Guest::reconnect(Clock::time_point now) {
  next_connect_time_ = now + kReconnectInterval;
  absl::StatusOr<Connection> connection = Connection::start_connecting(uri_);
  if (!connection.ok()) {
    last_connection_error_ = connection.status();
    return;
  }
  connection_ = *std::move(connection);
  is_reconnecting_ = true;
  update_connection_state(absl::OkStatus());
}

void Guest::update_connection_state(const absl::Status& status) {
  if (!connection_) return;
  const ConnectionState state = connection_->get_state();
  if (state == ConnectionState::kClosed || !status.ok()) {
    if (absl::IsDataLoss(status)) fail_request(status);
    last_connection_error_ = status;
    close_connection();
  } else if (state == ConnectionState::kReady && is_reconnecting_) {
    is_reconnecting_ = false;
    last_connection_error_ = absl::OkStatus();
    ++counters_.reconnect_count;
  }
}

// Requests in flight become unsent, or free if the guest has failed.
void Guest::close_connection() {
  connection_.reset();
  is_reconnecting_ = false;
  first_write_time_.reset();
  for (Request& request : requests_) {
    if (!request.start) continue;
    end_request(request, /*is_successful=*/false);
    unsent_requests_.push_back(&request);
  }
  if (failure_.ok()) return;
  free_requests_.insert(free_requests_.end(), unsent_requests_.begin(), unsent_requests_.end());
  unsent_requests_.clear();
}

void Guest::fail_request(const absl::Status& status) {
  ++counters_.io_error_count;
  record_failure(status);
}

// Keeps the first failure, except that a wrong read replaces an I/O error.
void Guest::record_failure(const absl::Status& status) {
  if (failure_.ok() || (absl::IsDataLoss(status) && !absl::IsDataLoss(failure_))) failure_ = status;
  has_failed_ = true;
}

}  // namespace remora::bench
