#include <libnbd.h>

#include <cerrno>

#include "base/check.h"
#include "base/status_macros.h"
#include "bench/load/transport.h"

namespace remora::bench {
namespace {

absl::Status check_result(int64_t result) {
  if (result >= 0) return absl::OkStatus();
  const char* message = nbd_get_error();
  return absl::UnavailableError(message != nullptr ? message : "connection failed");
}

class NbdTransport final : public Transport {
 public:
  absl::Status start_connecting(const std::string& uri) {
    REMORA_CHECK(handle_ != nullptr);
    return check_result(nbd_aio_connect_uri(handle_.get(), uri.c_str()));
  }

  uint64_t get_size_bytes() const override { return nbd_get_size(handle_.get()); }

  ConnectionState get_state() const override {
    if (nbd_aio_is_ready(handle_.get()) || nbd_aio_is_processing(handle_.get())) {
      return ConnectionState::kReady;
    }
    return nbd_aio_is_connecting(handle_.get()) ? ConnectionState::kConnecting
                                                : ConnectionState::kClosed;
  }

  pollfd get_poll_request() const override {
    const unsigned direction = nbd_aio_get_direction(handle_.get());
    pollfd request{.fd = nbd_aio_get_fd(handle_.get())};
    if (direction & LIBNBD_AIO_DIRECTION_READ) request.events |= POLLIN;
    if (direction & LIBNBD_AIO_DIRECTION_WRITE) request.events |= POLLOUT;
    return request;
  }

  absl::Status handle_events(int events) override {
    const bool is_reading = (events & ~POLLOUT) != 0 &&
                            (nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_READ) != 0;
    return check_result(is_reading ? nbd_aio_notify_read(handle_.get())
                                   : nbd_aio_notify_write(handle_.get()));
  }

  absl::Status send_request(BlockRequest& request) override {
    const auto forward_reply = [](void* target, int* error_number) {
      if (*error_number != ENOTCONN)
        static_cast<BlockRequest*>(target)->handle_reply(*error_number);
      return 1;  // Retires the command.
    };
    const nbd_completion_callback completion{.callback = forward_reply, .user_data = &request};
    const auto [offset, length] = request.range;
    nbd_handle* handle = handle_.get();
    switch (request.operation) {
      case Operation::kRead:
        return check_result(
            nbd_aio_pread(handle, request.data.data(), length, offset, completion, 0));
      case Operation::kWrite:
        return check_result(
            nbd_aio_pwrite(handle, request.data.data(), length, offset, completion, 0));
      case Operation::kDiscard:
        return check_result(nbd_aio_trim(handle, length, offset, completion, 0));
      case Operation::kFlush:
        break;
    }
    return check_result(nbd_aio_flush(handle, completion, 0));
  }

 private:
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nbd_create(), nbd_close};
};

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> open_nbd_transport(const std::string& uri) {
  auto transport = std::make_unique<NbdTransport>();
  REMORA_RETURN_IF_ERROR(transport->start_connecting(uri));
  return transport;
}

}  // namespace remora::bench
