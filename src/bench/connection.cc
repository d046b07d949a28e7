#include "bench/connection.h"

#include <fmt/core.h>

#include <array>

#include "base/check.h"
#include "base/status_macros.h"

namespace remora::bench {

Connection::Connection(std::string uri) : uri_(std::move(uri)), handle_(nbd_create(), nbd_close) {
  REMORA_CHECK(handle_ != nullptr);
}

template <class Predicate>
absl::Status Connection::poll_while(Predicate is_waiting, Seconds timeout) {
  const Clock::time_point deadline = add_seconds(Clock::now(), timeout);
  while (is_waiting()) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (remaining.count() <= 0) {
      return absl::DeadlineExceededError(
          fmt::format("{}: no reply within timeout={} s", uri_, timeout.count()));
    }
    if (nbd_poll(handle_.get(), static_cast<int>(remaining.count())) < 0) return get_last_error();
  }
  return absl::OkStatus();
}

absl::StatusOr<Connection> Connection::start_connecting(const std::string& uri) {
  Connection connection(uri);
  if (nbd_aio_connect_uri(connection.handle_.get(), uri.c_str()) < 0) {
    return connection.get_last_error();
  }
  return connection;
}

absl::StatusOr<Connection> Connection::connect(const std::string& uri, Seconds timeout) {
  REMORA_ASSIGN_OR_RETURN(Connection connection, start_connecting(uri));
  REMORA_RETURN_IF_ERROR(
      connection.poll_while([&] { return connection.get_state() == State::kConnecting; }, timeout));
  if (connection.get_state() == State::kClosed) {
    return absl::UnavailableError(uri + ": the server closed the connection");
  }
  return connection;
}

uint64_t Connection::get_size_bytes() const { return nbd_get_size(handle_.get()); }

Connection::State Connection::get_state() const {
  if (nbd_aio_is_ready(handle_.get()) || nbd_aio_is_processing(handle_.get())) return State::kReady;
  return nbd_aio_is_connecting(handle_.get()) ? State::kConnecting : State::kClosed;
}

pollfd Connection::get_poll_request() const {
  const unsigned direction = nbd_aio_get_direction(handle_.get());
  pollfd request{.fd = nbd_aio_get_fd(handle_.get())};
  if (direction & LIBNBD_AIO_DIRECTION_READ) request.events |= POLLIN;
  if (direction & LIBNBD_AIO_DIRECTION_WRITE) request.events |= POLLOUT;
  return request;
}

absl::Status Connection::handle_events(int events) {
  const bool is_reading = (events & ~POLLOUT) != 0 &&
                          (nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_READ) != 0;
  const int result =
      is_reading ? nbd_aio_notify_read(handle_.get()) : nbd_aio_notify_write(handle_.get());
  return result < 0 ? get_last_error() : absl::OkStatus();
}

absl::Status Connection::send(Operation operation, uint64_t offset_bytes, MutableBytes data,
                              nbd_completion_callback completion) {
  const int64_t cookie =
      operation == Operation::kRead
          ? nbd_aio_pread(handle_.get(), data.data(), data.size(), offset_bytes, completion, 0)
          : nbd_aio_pwrite(handle_.get(), data.data(), data.size(), offset_bytes, completion, 0);
  return cookie < 0 ? get_last_error() : absl::OkStatus();
}

absl::StatusOr<bool> Connection::probe(Operation operation, Seconds timeout) {
  std::array<std::byte, kSectorBytes> sector;
  sector.fill(std::byte{0xff});
  std::optional<int> error_number;
  const auto record_error = [](void* target, int* error) {
    *static_cast<std::optional<int>*>(target) = *error;
    return 1;
  };
  if (!send(operation, 0, sector, {.callback = record_error, .user_data = &error_number}).ok()) {
    return false;
  }
  absl::Status status = poll_while([&] { return !error_number.has_value(); }, timeout);
  if (absl::IsDeadlineExceeded(status)) return status;
  return error_number == 0;
}

absl::Status Connection::get_last_error() const {
  const char* message = nbd_get_error();
  return absl::UnavailableError(
      fmt::format("{}: {}", uri_, message != nullptr ? message : "connection failed"));
}

}  // namespace remora::bench
