#include "bench/guest.h"

#include <fmt/core.h>

#include <cerrno>
#include <system_error>

namespace remora::bench {
namespace {

constexpr std::chrono::milliseconds kReconnectInterval{10};
// Replies are received between batches, so that a backlog does not delay their timestamps.
constexpr int kMaxArrivalsPerIteration = 4;

}  // namespace

Guest::Guest(Connection connection, VolumeModel& model, Seconds timeout)
    : model_(model),
      timeout_(timeout),
      uri_(connection.get_uri()),
      connection_(std::move(connection)) {
  for (Request& request : requests_) {
    request.guest = this;
    free_requests_.push_back(&request);
  }
  unsent_requests_.reserve(kQueueDepth);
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
    unsent_requests_.erase(unsent_requests_.begin());
    send_request(*request);
  }
}

Clock::time_point Guest::get_next_send_time() const {
  const Clock::time_point arrival_time = get_next_arrival_time();
  if (unsent_requests_.empty() || is_reconnecting_) return arrival_time;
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
    request->arrival = workload_->take_arrival(now);
    request->buffer.resize(std::max(request->buffer.size(), request->arrival.range.length_bytes));
    unsent_requests_.push_back(request);
  }
}

// A resent write gets a new write number, so a late effect of the first attempt is detected.
void Guest::send_request(Request& request) {
  if (!connection_) return;
  const Arrival& arrival = request.arrival;
  request.start = arrival.operation == Operation::kWrite
                      ? model_.begin_write(arrival.range, request.get_data())
                      : model_.begin_read(arrival.range);
  statistics_->send_delay.record(Clock::now() - arrival.intended_time);
  const auto forward_reply = [](void* target, int* error_number) {
    auto* completed = static_cast<Request*>(target);
    if (*error_number != ENOTCONN) completed->guest->handle_reply(*completed, *error_number);
    return 1;  // Retires the command in libnbd.
  };
  const absl::Status status =
      connection_->send(arrival.operation, arrival.range.offset_bytes, request.get_data(),
                        {.callback = forward_reply, .user_data = &request});
  if (!status.ok() && connection_->get_state() == Connection::State::kReady) {
    // libnbd refused it, for example because the export is read-only.
    fail_request(status);
    close_connection();
    return;
  }
  update_connection_state(status);
}

void Guest::handle_reply(Request& request, int error_number) {
  if (!request.start) return;
  const Clock::time_point now = Clock::now();
  const Arrival& arrival = request.arrival;
  const bool is_write = arrival.operation == Operation::kWrite;
  last_progress_time_ = now;
  free_requests_.push_back(&request);
  if (error_number != 0) {
    abandon_request(request);
    fail_request(absl::UnavailableError(
        fmt::format("{}: {} at offset={} length={} failed: {}", uri_, is_write ? "write" : "read",
                    arrival.range.offset_bytes, arrival.range.length_bytes,
                    std::generic_category().message(error_number))));
    return;
  }
  record_success(arrival, now);
  const Tick start = *request.start;
  request.start.reset();
  if (is_write) {
    model_.end_write(arrival.range, start, WriteOutcome::kAcknowledged);
  } else if (auto status = model_.check_read(arrival.range, start, request.get_data());
             !status.ok()) {
    ++counters_.wrong_read_count;
    record_failure(absl::DataLossError(uri_ + ": " + std::string(status.message())));
  }
}

void Guest::record_success(const Arrival& arrival, Clock::time_point now) {
  const auto [offset_bytes, length_bytes] = arrival.range;
  const bool is_write = arrival.operation == Operation::kWrite;
  OperationStatistics& statistics = is_write ? statistics_->writes : statistics_->reads;
  statistics.latency.record(now - arrival.intended_time);
  statistics.total_bytes += length_bytes;
  if (!is_write) {
    counters_.read_bytes += length_bytes;
    return;
  }
  if (!first_write_time_) first_write_time_ = now;
  if (changed_blocks_ == nullptr) return;
  const uint64_t end_block = divide_rounding_up(offset_bytes + length_bytes, kBlockBytes);
  for (uint64_t block = offset_bytes / kBlockBytes; block < end_block; ++block) {
    (*changed_blocks_)[block] = true;
  }
}

void Guest::abandon_request(Request& request) {
  if (!request.start) return;
  if (request.arrival.operation == Operation::kWrite) {
    model_.end_write(request.arrival.range, *request.start, WriteOutcome::kUnknown);
  } else {
    model_.cancel_read(request.arrival.range, *request.start);
  }
  request.start.reset();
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
  const Connection::State state = connection_->get_state();
  if (state == Connection::State::kClosed || !status.ok()) {
    last_connection_error_ = status;
    close_connection();
  } else if (state == Connection::State::kReady && is_reconnecting_) {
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
    abandon_request(request);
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
