#include "frontend/vhost_user_blk/shared_memory.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>

#include <mutex>
#include <shared_mutex>

#include "base/check.h"
#include "base/status_macros.h"
#include "base/types.h"
#include "os/system_error.h"

namespace remora::vhost {
namespace {

// Dropping page-table entries costs about 0.5 microseconds for each page that was accessed, and
// locks the process's memory map. A slice is one huge page.
constexpr size_t kSliceBytes = 2 * kMiB;

// The signal handler may lock it, because its holders access no mapping.
std::shared_mutex list_mutex;
constinit SharedMemory* first_mapping = nullptr;
struct sigaction previous_bus_action;

// Returns the offset of the next slice.
size_t release_slice(MutableBytes mapping, size_t offset_bytes) {
  const size_t size_bytes = std::min(kSliceBytes, mapping.size() - offset_bytes);
  madvise(mapping.data() + offset_bytes, size_bytes, MADV_DONTNEED);
  return offset_bytes + size_bytes;
}

// The client may be the server of a FUSE file, and then decides how long fstat(), fstatfs() and
// each page fault take. Of the regular files that can hold memory, only FUSE's support polling.
// EPOLL_CTL_DEL reports that without calling the file system, in any mount namespace.
absl::Status check_not_pollable(const FileDescriptor& file) {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (epoll.get() < 0) return make_errno_status("epoll_create1");
  if (epoll_ctl(epoll.get(), EPOLL_CTL_DEL, file.get(), nullptr) != 0 && errno == EPERM)
    return absl::OkStatus();
  return absl::InvalidArgumentError("the memory file is on FUSE, or is not a regular file");
}

absl::StatusOr<struct statx> get_attributes(const FileDescriptor& file) {
  REMORA_RETURN_IF_ERROR(check_not_pollable(file));
  struct statx attributes{};
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &attributes) !=
      0)
    return make_errno_status("statx");
  return attributes;
}

}  // namespace

absl::StatusOr<std::unique_ptr<SharedMemory>> SharedMemory::map_file(
    SharedDescriptor file, FileRange range, std::shared_ptr<MappingBudget> budget) {
  static std::once_flag handler_flag;
  std::call_once(handler_flag, [] {
    struct sigaction action{};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    REMORA_CHECK(sigaction(SIGBUS, &action, &previous_bus_action) == 0);
  });

  REMORA_ASSIGN_OR_RETURN(const struct statx attributes, get_attributes(*file));
  const uint64_t file_bytes = S_ISREG(attributes.stx_mode) ? attributes.stx_size : 0;
  if (range.size_bytes == 0 || range.offset_bytes > file_bytes ||
      range.size_bytes > file_bytes - range.offset_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("offset_bytes={} size_bytes={} is not a range of the file (size_bytes={})",
                    range.offset_bytes, range.size_bytes, file_bytes));
  }
  // hugetlbfs reports its page size as the block size, and maps only whole pages.
  const uint64_t page_bytes = std::max<uint64_t>(attributes.stx_blksize, getpagesize());
  const uint64_t skipped_bytes = range.offset_bytes % page_bytes;
  const uint64_t mapped_bytes =
      divide_rounding_up(skipped_bytes + range.size_bytes, page_bytes) * page_bytes;
  REMORA_RETURN_IF_ERROR(budget->reserve_bytes(mapped_bytes));
  void* address = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                       file->get(), range.offset_bytes - skipped_bytes);
  if (address == MAP_FAILED) {
    absl::Status status = make_errno_status("cannot map {} bytes", mapped_bytes);
    budget->release_bytes(mapped_bytes);
    return status;
  }
  madvise(address, mapped_bytes, MADV_DONTDUMP);
  const MutableBytes mapping(static_cast<std::byte*>(address), mapped_bytes);
  return std::unique_ptr<SharedMemory>(
      new SharedMemory(std::move(file), range, mapping,
                       mapping.subspan(skipped_bytes, range.size_bytes), std::move(budget)));
}

SharedMemory::SharedMemory(SharedDescriptor file, FileRange range, MutableBytes mapping,
                           MutableBytes bytes, std::shared_ptr<MappingBudget> budget)
    : file_(std::move(file)),
      range_(range),
      mapping_(mapping),
      bytes_(bytes),
      budget_(std::move(budget)) {
  const std::scoped_lock lock(list_mutex);
  next_ = std::exchange(first_mapping, this);
}

SharedMemory::~SharedMemory() {
  std::unique_lock lock(list_mutex);
  SharedMemory** link = &first_mapping;
  while (*link != this) link = &(*link)->next_;
  *link = next_;
  lock.unlock();
  if (mapping_.size() <= kSliceBytes) {
    munmap(mapping_.data(), mapping_.size());
    budget_->release_bytes(mapping_.size());
    return;
  }
  // Takes seconds for a large guest, whose memory is also freed here if it has exited.
  auto unmap = [mapping = mapping_] {
    for (size_t offset = 0; offset < mapping.size();) offset = release_slice(mapping, offset);
    munmap(mapping.data(), mapping.size());
  };
  budget_->release_after(std::move(unmap), mapping_.size());
}

bool SharedMemory::is_mapping_of(const FileDescriptor& file, FileRange range) const {
  if (range != range_) return false;
  const auto mapped = get_attributes(*file_);
  const auto other = get_attributes(file);
  return mapped.ok() && other.ok() && mapped->stx_dev_major == other->stx_dev_major &&
         mapped->stx_dev_minor == other->stx_dev_minor && mapped->stx_ino == other->stx_ino;
}

void SharedMemory::handle_bus_error(int /*signal_number*/, siginfo_t* information,
                                    void* /*context*/) {
  const auto address = reinterpret_cast<uintptr_t>(information->si_addr);
  const std::shared_lock lock(list_mutex);
  for (SharedMemory* memory = first_mapping; memory != nullptr; memory = memory->next_) {
    const MutableBytes mapping = memory->mapping_;
    if (address - reinterpret_cast<uintptr_t>(mapping.data()) < mapping.size() &&
        mmap(mapping.data(), mapping.size(), PROT_READ | PROT_WRITE,
             MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED) {
      memory->has_faulted_ = 1;
      return;
    }
  }
  // The access is repeated on return, and then has its usual effect.
  sigaction(SIGBUS, &previous_bus_action, nullptr);
}

}  // namespace remora::vhost
