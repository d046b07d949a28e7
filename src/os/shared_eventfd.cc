#include "os/shared_eventfd.h"

#include <linux/aio_abi.h>
#include <poll.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <mutex>

#include "base/check.h"
#include "os/system_error.h"

namespace remora {
namespace {

constexpr size_t kMaxEventCount = 256;

std::mutex context_mutex;
aio_context_t context = 0;

void discard_completions() {
  std::array<io_event, kMaxEventCount> events;  // NOLINT(*-member-init): the kernel fills it.
  timespec timeout{};
  syscall(SYS_io_getevents, context, /*min_nr=*/0L, events.size(), events.data(), &timeout);
}

}  // namespace

bool is_eventfd(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error) ==
         "anon_inode:[eventfd]";
}

absl::Status prepare_eventfd_signals() {
  static std::once_flag fork_handler_flag;
  std::call_once(fork_handler_flag, [] {
    // A child does not inherit the context.
    REMORA_CHECK(pthread_atfork(nullptr, nullptr, [] { context = 0; }) == 0);
  });
  const std::scoped_lock lock(context_mutex);
  if (context != 0 || syscall(SYS_io_setup, kMaxEventCount, &context) == 0) return absl::OkStatus();
  return make_errno_status("cannot create an AIO context; check fs.aio-max-nr");
}

// The kernel signals the eventfd at the request's completion. An eventfd is always readable or
// writable, so that happens within the call.
void signal_eventfd(int descriptor) {
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_POLL;
  request.aio_buf = POLLIN | POLLOUT;
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_fildes = request.aio_resfd = descriptor;
  iocb* pointer = &request;
  while (syscall(SYS_io_submit, context, /*nr=*/1L, &pointer) < 0 && errno == EAGAIN)
    discard_completions();
}

void clear_eventfd(int descriptor) {
  uint64_t counter = 0;
  const iovec vector{&counter, sizeof counter};
  preadv2(descriptor, &vector, 1, /*offset=*/-1, RWF_NOWAIT);
}

}  // namespace remora
