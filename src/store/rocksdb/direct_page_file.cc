#include "store/rocksdb/direct_page_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "base/types.h"

namespace remora {
namespace {

// More in flight would delay the guests' requests on the same device.
constexpr unsigned kMaxReadCount = 32;
constexpr size_t kMaxReadBytes = 192 * kKiB;

off_t convert_to_bytes(uint64_t block_count) {
  return static_cast<off_t>(block_count * kBlockBytes);
}

}  // namespace

DirectPageFile::~DirectPageFile() {
  if (has_ring_) io_uring_queue_exit(&ring_);
  if (descriptor_ >= 0) close(descriptor_);
}

absl::Status DirectPageFile::open_file() {
  REMORA_RETURN_IF_ERROR(convert_status(environment_.create_file(path_, [this] {
    descriptor_ = open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    return descriptor_ < 0 ? make_errno_status("open") : rocksdb::IOStatus::OK();
  })));
  struct statfs file_system{};
  if (fstatfs(descriptor_, &file_system) != 0) return convert_status(make_errno_status("examine"));
  if (file_system.f_type == TMPFS_MAGIC) return absl::OkStatus();
  // Only the file's owner may set O_NOATIME, without which a read can wait for the journal.
  if (fcntl(descriptor_, F_SETFL, O_DIRECT | O_NOATIME) != 0 &&
      fcntl(descriptor_, F_SETFL, O_DIRECT) != 0) {
    return convert_status(make_errno_status("enable O_DIRECT for"));
  }
  errno = -io_uring_queue_init(kMaxReadCount, &ring_,
                               IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL);
  has_ring_ = errno == 0;
  return has_ring_ ? absl::OkStatus() : convert_status(make_errno_status("create an io_uring for"));
}

absl::Status DirectPageFile::read_extents(std::span<const PageExtent> extents) {
  std::vector<PageExtent> incomplete_extents;
  if (has_ring_ && extents.size() > 1) extents = incomplete_extents = read_through_ring(extents);
  for (const PageExtent& extent : extents) REMORA_RETURN_IF_ERROR(read_extent(extent));
  return absl::OkStatus();
}

absl::Status DirectPageFile::read_extent(const PageExtent& extent) const {
  off_t offset_bytes = convert_to_bytes(extent.first_block);
  for (MutableBytes rest = extent.buffer.bytes(); !rest.empty();) {
    const ssize_t size_bytes =
        TEMP_FAILURE_RETRY(pread(descriptor_, rest.data(), rest.size(), offset_bytes));
    if (size_bytes < 0) return convert_status(make_errno_status("read"));
    if (size_bytes == 0 || size_bytes % kBlockBytes != 0) {
      return absl::DataLossError(fmt::format("map database: {} is truncated before offset_bytes={}",
                                             path_, offset_bytes + rest.size()));
    }
    offset_bytes += size_bytes;
    rest = rest.subspan(size_bytes);
  }
  return absl::OkStatus();
}

std::vector<PageExtent> DirectPageFile::read_through_ring(std::span<const PageExtent> extents) {
  const std::scoped_lock lock(ring_mutex_);
  std::vector<PageExtent> incomplete_extents;
  unsigned pending_count = 0;
  size_t pending_bytes = 0;
  for (size_t next_index = 0; next_index < extents.size() || pending_count > 0;) {
    for (; next_index < extents.size() && pending_count < kMaxReadCount &&
           pending_bytes < kMaxReadBytes;
         ++next_index, ++pending_count) {
      const auto& [first_block, buffer] = extents[next_index];
      io_uring_sqe* const request = io_uring_get_sqe(&ring_);
      io_uring_prep_read(request, descriptor_, buffer.data(), buffer.size(),
                         convert_to_bytes(first_block));
      io_uring_sqe_set_data64(request, next_index);
      pending_bytes += buffer.size();
    }
    const unsigned awaited_count =
        next_index == extents.size() ? pending_count : (pending_count + 1) / 2;
    const int result = io_uring_submit_and_wait(&ring_, awaited_count);
    // Requests remain queued if the kernel is short of memory.
    REMORA_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -ENOMEM);
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;
         io_uring_cqe_seen(&ring_, completion)) {
      const PageExtent& extent = extents[io_uring_cqe_get_data64(completion)];
      if (std::cmp_not_equal(completion->res, extent.buffer.size()))
        incomplete_extents.push_back(extent);
      --pending_count;
      pending_bytes -= extent.buffer.size();
    }
  }
  return incomplete_extents;
}

absl::Status DirectPageFile::write_extent(const PageExtent& extent) {
  has_unsynced_writes_ = true;
  environment_.count_written_bytes(extent.buffer.size());
  off_t offset_bytes = convert_to_bytes(extent.first_block);
  Bytes rest = extent.buffer.bytes();
  return convert_status(environment_.retry_while_full([&] {
    while (!rest.empty()) {
      const ssize_t size_bytes =
          TEMP_FAILURE_RETRY(pwrite(descriptor_, rest.data(), rest.size(), offset_bytes));
      if (size_bytes < 0) return make_errno_status("write");
      offset_bytes += size_bytes;
      rest = rest.subspan(size_bytes);
    }
    return rocksdb::IOStatus::OK();
  }));
}

absl::Status DirectPageFile::sync_writes() {
  if (!std::exchange(has_unsynced_writes_, false)) return absl::OkStatus();
  return convert_status(environment_.run_sync([this] {
    return fdatasync(descriptor_) == 0 ? rocksdb::IOStatus::OK() : make_errno_status("sync");
  }));
}

// Some file systems cannot reserve space. Any other error is left to the write.
bool DirectPageFile::allocate_blocks(uint64_t first_block, uint64_t block_count) {
  return fallocate(descriptor_, 0, convert_to_bytes(first_block), convert_to_bytes(block_count)) ==
             0 ||
         (errno != ENOSPC && errno != EDQUOT);
}

// After a failure, the blocks only stay allocated.
void DirectPageFile::deallocate_blocks(uint64_t first_block, uint64_t block_count) {
  fallocate(descriptor_, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, convert_to_bytes(first_block),
            convert_to_bytes(block_count));
}

rocksdb::IOStatus DirectPageFile::make_errno_status(std::string_view operation) const {
  const int error_number = errno;
  const std::string message = fmt::format("cannot {} {}: {}", operation, path_,
                                          std::generic_category().message(error_number));
  errno = error_number;  // The environment's retries depend on it.
  return error_number == ENOSPC || error_number == EDQUOT ? rocksdb::IOStatus::NoSpace(message)
                                                          : rocksdb::IOStatus::IOError(message);
}

}  // namespace remora
