#include "os/standard_streams.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>

#include "os/interrupt.h"
#include "os/system_error.h"

namespace remora {

absl::StatusOr<size_t> read_standard_input(MutableBytes bytes) {
  constexpr int kPollIntervalMs = 100;
  size_t offset = 0;
  while (offset < bytes.size()) {
    if (is_interrupted()) return absl::CancelledError("interrupted");
    pollfd descriptor{.fd = STDIN_FILENO, .events = POLLIN};
    if (poll(&descriptor, 1, kPollIntervalMs) <= 0) continue;
    const ssize_t size_bytes = read(STDIN_FILENO, &bytes[offset], bytes.size() - offset);
    if (size_bytes < 0 && (errno == EINTR || errno == EAGAIN)) continue;
    if (size_bytes < 0) return make_errno_status("cannot read stdin");
    if (size_bytes == 0) break;
    offset += size_bytes;
  }
  return offset;
}

absl::Status write_standard_output(Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t size_bytes = write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (size_bytes < 0) return make_errno_status("cannot write to stdout");
    bytes = bytes.subspan(size_bytes);
  }
  return absl::OkStatus();
}

}  // namespace remora
