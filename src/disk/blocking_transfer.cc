#include "disk/blocking_transfer.h"

#include <liburing.h>
#include <unistd.h>

#include "base/check.h"
#include "base/thread_cores.h"
#include "base/types.h"

namespace remora {
namespace {

constexpr uint64_t kMaxBytesInFlight = kMaxTransferBlocks * kBlockBytes;

class ThreadRing {
 public:
  ThreadRing() = default;
  ThreadRing(const ThreadRing&) = delete;
  ThreadRing& operator=(const ThreadRing&) = delete;
  ~ThreadRing() {
    if (is_open_) io_uring_queue_exit(&ring_);
  }

  // Returns null while the process is out of descriptors or memory.
  io_uring* open_ring() {
    constexpr unsigned kFlags =
        IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_SUBMIT_ALL;
    if (is_open_) return &ring_;
    if (io_uring_queue_init(kMaxTransferBlocks, &ring_, kFlags) != 0) return nullptr;
    is_open_ = true;
    // The kernel's workers would otherwise use every core, the reserved ones included.
    const cpu_set_t mask = make_affinity_mask(get_thread_cores());
    io_uring_register_iowq_aff(&ring_, sizeof mask, &mask);
    return &ring_;
  }

 private:
  io_uring ring_{};
  bool is_open_ = false;
};

template <class SystemCall>
int transfer_extents(SystemCall call, int descriptor, std::span<const Disk::Extent> extents) {
  for (const auto& [offset_bytes, buffer] : extents) {
    for (size_t done_bytes = 0; done_bytes < buffer.size();) {
      const ssize_t result =
          TEMP_FAILURE_RETRY(call(descriptor, buffer.data() + done_bytes,
                                  std::min(buffer.size() - done_bytes, kMaxBytesInFlight),
                                  static_cast<off_t>(offset_bytes + done_bytes)));
      // Transferring nothing means that the file was truncated.
      if (result <= 0) return result == 0 ? ENODATA : errno;
      done_bytes += result;
    }
  }
  return 0;
}

int read_through_ring(int descriptor, std::span<const Disk::Extent> extents) {
  REMORA_CHECK_LE(extents.size(), kMaxTransferBlocks);
  thread_local ThreadRing thread_ring;
  io_uring* const ring = extents.size() > 1 ? thread_ring.open_ring() : nullptr;
  if (ring == nullptr) return read_extents_serially(descriptor, extents);
  for (size_t index = 0; index < extents.size(); ++index) {
    const auto& [offset_bytes, buffer] = extents[index];
    io_uring_sqe* const request = io_uring_get_sqe(ring);
    io_uring_prep_read(request, descriptor, buffer.data(), buffer.size(), offset_bytes);
    io_uring_sqe_set_data64(request, index);
  }
  while (io_uring_cq_ready(ring) < extents.size()) {
    const int result = io_uring_submit_and_wait(ring, extents.size());
    // Requests remain queued if the kernel is short of memory.
    REMORA_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -ENOMEM);
  }
  int error_number = 0;
  unsigned head = 0;
  const io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(ring, head, completion) {
    const auto extent = extents.subspan(io_uring_cqe_get_data64(completion), 1);
    const int result = completion->res;
    if (error_number != 0 || std::cmp_equal(result, extent.front().buffer.size())) continue;
    error_number = result >= 0 || is_transient_ring_error(-result)
                       ? read_extents_serially(descriptor, extent)
                       : -result;
  }
  io_uring_cq_advance(ring, extents.size());
  return error_number;
}

}  // namespace

int write_extents(int descriptor, std::span<const Disk::Extent> extents) {
  return transfer_extents(pwrite, descriptor, extents);
}

int read_extents_serially(int descriptor, std::span<const Disk::Extent> extents) {
  return transfer_extents(pread, descriptor, extents);
}

int read_extents_concurrently(int descriptor, std::span<const Disk::Extent> extents) {
  while (!extents.empty()) {
    size_t count = 0;
    for (size_t size_bytes = 0; count < extents.size() && size_bytes < kMaxBytesInFlight; ++count)
      size_bytes += extents[count].buffer.size();
    if (const int error_number = read_through_ring(descriptor, extents.first(count)))
      return error_number;
    extents = extents.subspan(count);
  }
  return 0;
}

}  // namespace remora
