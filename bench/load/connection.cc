#include "bench/load/connection.h"

#include <fmt/core.h>

#include <array>

#include "base/status_macros.h"
#include "bench/load/cluster.h"

namespace remora::bench {
namespace {

absl::Status add_uri(const std::string& uri, const absl::Status& status) {
  if (status.ok()) return status;
  return {absl::IsDataLoss(status) ? status.code() : absl::StatusCode::kUnavailable,
          uri + ": " + std::string(status.message())};
}

}  // namespace

template <class Predicate>
absl::Status Connection::poll_while(Predicate is_waiting, Seconds timeout) {
  const Clock::time_point deadline = add_seconds(Clock::now(), timeout);
  while (is_waiting()) {
    if (get_state() == ConnectionState::kClosed) {
      return absl::UnavailableError(uri_ + ": the server closed the connection");
    }
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (remaining.count() <= 0) {
      return absl::DeadlineExceededError(
          fmt::format("{}: no reply within timeout={} s", uri_, timeout.count()));
    }
    pollfd request = get_poll_request();
    if (poll(&request, 1, static_cast<int>(remaining.count())) > 0) {
      REMORA_RETURN_IF_ERROR(handle_events(request.revents));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Connection> Connection::start_connecting(const std::string& uri) {
  auto transport = uri.starts_with(kVhostUriPrefix)
                       ? open_vhost_transport(uri.substr(kVhostUriPrefix.size()))
                       : open_nbd_transport(uri);
  REMORA_RETURN_IF_ERROR(add_uri(uri, transport.status()));
  return Connection(uri, *std::move(transport));
}

absl::StatusOr<Connection> Connection::connect(const std::string& uri, Seconds timeout) {
  REMORA_ASSIGN_OR_RETURN(Connection connection, start_connecting(uri));
  REMORA_RETURN_IF_ERROR(connection.poll_while(
      [&] { return connection.get_state() != ConnectionState::kReady; }, timeout));
  return connection;
}

absl::Status Connection::handle_events(int events) {
  return add_uri(uri_, transport_->handle_events(events));
}

absl::Status Connection::send_request(BlockRequest& request) {
  return add_uri(uri_, transport_->send_request(request));
}

absl::StatusOr<bool> Connection::probe(Operation operation, Seconds timeout) {
  std::array<std::byte, kSectorBytes> sector;
  sector.fill(std::byte{0xff});
  std::optional<int> error_number;
  BlockRequest request{.operation = operation,
                       .range = {0, kSectorBytes},
                       .data = sector,
                       .handle_reply = [&](int error) { error_number = error; }};
  if (!send_request(request).ok()) return false;
  absl::Status status = poll_while([&] { return !error_number.has_value(); }, timeout);
  if (absl::IsDeadlineExceeded(status)) return status;
  return error_number == 0;
}

}  // namespace remora::bench
