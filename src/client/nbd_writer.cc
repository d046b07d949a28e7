#include "client/nbd_writer.h"

#include <absl/strings/escaping.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/status_macros.h"
#include "network/sockets.h"
#include "os/interrupt.h"
#include "os/system_error.h"

namespace remora {
namespace {

constexpr int kMaxPendingCount = 32;
constexpr int kPollIntervalMs = 100;

}  // namespace

std::string get_nbd_socket(std::string_view uri) {
  std::string path;
  for (size_t index = uri.find('=') + 1; index < uri.size(); index += uri[index] == '%' ? 3 : 1) {
    path += uri[index] == '%' ? absl::HexStringToBytes(std::string(uri.substr(index + 1, 2)))
                              : std::string(1, uri[index]);
  }
  return path;
}

absl::StatusOr<NbdWriter> NbdWriter::open_export(const std::string& uri, const std::string& name) {
  REMORA_ASSIGN_OR_RETURN(FileDescriptor socket, open_unix_connection(get_nbd_socket(uri)));
  NbdWriter writer(std::move(socket));
  nbd::Greeting greeting;
  REMORA_RETURN_IF_ERROR(writer.receive_bytes(view_mutable_struct(greeting)));
  const nbd::BigEndian<uint32_t> flags = nbd::kFlagFixedNewstyle | nbd::kFlagNoZeroes;
  const nbd::OptionHeader option{.option = nbd::Option::kExportName,
                                 .length_bytes = static_cast<uint32_t>(name.size())};
  for (const Bytes bytes : {view_struct(flags), view_struct(option), view_text(name)}) {
    REMORA_RETURN_IF_ERROR(writer.send_bytes(bytes));
  }
  nbd::ExportInfo info;
  REMORA_RETURN_IF_ERROR(writer.receive_bytes(view_mutable_struct(info)));
  writer.size_bytes_ = info.size_bytes;
  return writer;
}

absl::Status NbdWriter::start_write(uint64_t offset_bytes, std::string_view data) {
  return start_request(nbd::Command::kWrite, offset_bytes, data.size(), view_text(data));
}

absl::Status NbdWriter::start_zeroing(uint64_t offset_bytes, uint64_t size_bytes) {
  for (uint64_t position = 0; position < size_bytes; position += kGiB) {
    REMORA_RETURN_IF_ERROR(start_request(nbd::Command::kWriteZeroes, offset_bytes + position,
                                         std::min(kGiB, size_bytes - position), {}));
  }
  return absl::OkStatus();
}

absl::Status NbdWriter::start_request(nbd::Command command, uint64_t offset_bytes,
                                      uint64_t length_bytes, Bytes data) {
  const nbd::RequestHeader header{.command = command,
                                  .cookie = offset_bytes,
                                  .offset_bytes = offset_bytes,
                                  .length_bytes = static_cast<uint32_t>(length_bytes)};
  REMORA_RETURN_IF_ERROR(send_bytes(view_struct(header)));
  REMORA_RETURN_IF_ERROR(send_bytes(data));
  ++pending_count_;
  return wait_for_writes(kMaxPendingCount);
}

absl::Status NbdWriter::wait_for_writes(int max_pending_count) {
  for (; pending_count_ > max_pending_count; --pending_count_) {
    nbd::SimpleReplyHeader reply;
    REMORA_RETURN_IF_ERROR(receive_bytes(view_mutable_struct(reply)));
    if (const nbd::ErrorCode error = reply.error; error != nbd::ErrorCode::kNone) {
      return absl::ErrnoToStatus(
          static_cast<int>(error),
          fmt::format("cannot write at offset_bytes={}", uint64_t{reply.cookie}));
    }
  }
  return absl::OkStatus();
}

absl::Status NbdWriter::wait_for_socket(short events) {
  pollfd descriptor{.fd = socket_.get(), .events = events};
  while (!is_interrupted()) {
    if (poll(&descriptor, 1, kPollIntervalMs) > 0) return absl::OkStatus();
  }
  return absl::CancelledError("interrupted");
}

absl::Status NbdWriter::send_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    REMORA_RETURN_IF_ERROR(wait_for_socket(POLLOUT));
    const ssize_t size_bytes = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size_bytes < 0) return make_errno_status("cannot send to the NBD socket");
    bytes = bytes.subspan(size_bytes);
  }
  return absl::OkStatus();
}

absl::Status NbdWriter::receive_bytes(MutableBytes bytes) {
  while (!bytes.empty()) {
    REMORA_RETURN_IF_ERROR(wait_for_socket(POLLIN));
    const ssize_t size_bytes = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size_bytes < 0) return make_errno_status("cannot receive from the NBD socket");
    if (size_bytes == 0) return absl::UnavailableError("the host closed the NBD connection");
    bytes = bytes.subspan(size_bytes);
  }
  return absl::OkStatus();
}

}  // namespace remora
