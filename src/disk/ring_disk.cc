#include "disk/ring_disk.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <numeric>
#include <system_error>

#include "base/check.h"
#include "base/deleted_file.h"
#include "base/pending_syncs.h"
#include "base/thread_cores.h"
#include "base/types.h"
#include "disk/blocking_transfer.h"
#include "disk/file_disk.h"
#include "os/durable_file.h"

namespace remora {
namespace {

constexpr Duration kSubmitRetryDelay = 1ms;
constexpr uint64_t kAllocationSliceBytes = kMiB;

struct stat read_attributes(const FileDescriptor& file) {
  struct stat attributes{};
  fstat(file.get(), &attributes);  // After an error, the file's requests fail too.
  return attributes;
}

}  // namespace

int RingDisk::Operation::get_flags() const {
  if (type == OperationType::kSyncedWrite) return RWF_DSYNC;
  if (type == OperationType::kAllocate) return FALLOC_FL_KEEP_SIZE;
  return type == OperationType::kDeallocate ? FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE : 0;
}

absl::StatusOr<std::unique_ptr<Disk>> RingDisk::create(Reactor& reactor, FileDescriptor file,
                                                       std::string path, uint64_t size_bytes) {
  io_uring ring{};
  // The reactor makes a system call in every iteration, so completions need not interrupt it.
  const int result = io_uring_queue_init(kMaxOperationsInFlight, &ring,
                                         IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL);
  if (result < 0) return absl::ErrnoToStatus(-result, "cannot create an io_uring for " + path);
  // The kernel's workers would otherwise use every core, the reserved ones included.
  if (const cpu_set_t mask = make_affinity_mask(get_helper_cores()); CPU_COUNT(&mask) > 0)
    io_uring_register_iowq_aff(&ring, sizeof mask, &mask);
  return std::unique_ptr<Disk>(
      new RingDisk(reactor, std::move(file), std::move(path), size_bytes, ring));
}

RingDisk::RingDisk(Reactor& reactor, FileDescriptor file, std::string path, uint64_t size_bytes,
                   const io_uring& ring)
    : reactor_(reactor),
      file_(std::move(file)),
      path_(std::move(path)),
      size_bytes_(size_bytes),
      is_in_memory_(is_tmpfs_file(file_)),
      is_block_device_(S_ISBLK(read_attributes(file_).st_mode)),
      are_timestamps_journaled_(are_timestamps_journaled(file_)),
      pending_sync_count_(get_pending_sync_count(read_attributes(file_).st_dev)),
      ring_(ring),
      slots_(kMaxOperationsInFlight),
      free_slot_indexes_(kMaxOperationsInFlight),
      submit_retry_timer_(reactor) {
  std::iota(free_slot_indexes_.begin(), free_slot_indexes_.end(), 0);
  reactor_.add_descriptor(ring_.ring_fd, EPOLLIN, *this);
}

// The kernel may access the buffers of submitted requests until they complete.
RingDisk::~RingDisk() {
  reactor_.remove_descriptor(ring_.ring_fd, *this);
  reactor_.add_disk_requests(-static_cast<int>(ring_request_count_));
  size_t submitted_count = ring_request_count_ - io_uring_sq_ready(&ring_);
  while (submitted_count > 0) {
    io_uring_cqe* completion = nullptr;
    const int result = io_uring_wait_cqe(&ring_, &completion);
    if (result == -EINTR) continue;
    REMORA_CHECK_EQ(result, 0);
    io_uring_cqe_seen(&ring_, completion);
    --submitted_count;
  }
  io_uring_queue_exit(&ring_);
}

void RingDisk::read(uint64_t offset_bytes, Buffer buffer, Completion done) {
  const size_t size_bytes = buffer.size();
  start_operation(
      {OperationType::kRead, offset_bytes, size_bytes, std::move(buffer), std::move(done)});
}

void RingDisk::write(uint64_t offset_bytes, Buffer buffer, Durability durability, Completion done) {
  const size_t size_bytes = buffer.size();
  const OperationType type =
      durability == Durability::kSynced ? OperationType::kSyncedWrite : OperationType::kWrite;
  start_operation({type, offset_bytes, size_bytes, std::move(buffer), std::move(done)});
}

void RingDisk::transfer_in_bulk(BulkTransfer transfer, Completion done) {
  for (const auto& [offset_bytes, buffer] : transfer.extents)
    REMORA_CHECK_LE(offset_bytes + buffer.size(), size_bytes_);
  if (!transfer.is_write || !is_in_memory_)
    return offload_transfer(std::move(transfer), std::move(done));
  // A write locks a tmpfs file, so the event loop would wait for a preempted worker.
  auto& [offset_bytes, buffer] = transfer.extents.front();
  write(offset_bytes, std::move(buffer), Durability::kVolatile,
        [this, task = std::move(transfer.task), done = std::move(done)](IoError error) mutable {
          if (error != IoError::kNone) return done(error);
          offload_transfer({.task = std::move(task)}, std::move(done));
        });
}

void RingDisk::offload_transfer(BulkTransfer transfer, Completion done) {
  const auto transfer_extents = transfer.is_write ? write_extents
                                : is_in_memory_   ? read_extents_serially
                                                  : read_extents_concurrently;
  auto finish = lifetime_.guard(
      [this, done = std::move(done)](const BulkTransfer& finished, int error_number) mutable {
        if (error_number == 0) return done(IoError::kNone);
        if (!finished.is_write) return done(IoError::kDeviceFailed);
        const auto& [offset_bytes, buffer] = finished.extents.front();
        done(report_failure({OperationType::kWrite, offset_bytes, buffer.size(), {}, {}},
                            error_number));
      });
  bulk_workers_.submit_task([this, transfer_extents, transfer = std::move(transfer),
                             finish = std::move(finish)]() mutable {
    const int error_number = transfer_extents(file_.get(), transfer.extents);
    if (error_number == 0) transfer.task();
    reactor_.post(std::bind_front(std::move(finish), std::move(transfer), error_number));
  });
}

void RingDisk::sync(Completion done) {
  start_operation({.type = OperationType::kSync, .done = std::move(done)});
}

void RingDisk::allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  start_operation({OperationType::kAllocate, offset_bytes, size_bytes, {}, std::move(done)});
}

void RingDisk::deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  start_operation({OperationType::kDeallocate, offset_bytes, size_bytes, {}, std::move(done)});
}

void RingDisk::discard(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  start_operation({OperationType::kDiscard, offset_bytes, size_bytes, {}, std::move(done)});
}

void RingDisk::start_operation(Operation operation) {
  REMORA_CHECK(operation.offset_bytes % kBlockBytes == 0);
  REMORA_CHECK(operation.size_bytes % kBlockBytes == 0);
  REMORA_CHECK_LE(operation.offset_bytes + operation.size_bytes, size_bytes_);
  if (free_slot_indexes_.empty()) {
    waiting_operations_.push_back(std::move(operation));
    return;
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index] = std::move(operation);
  queue_request(slot_index);
}

void RingDisk::queue_request(uint32_t slot_index) {
  if (is_in_memory_ && slots_[slot_index].buffer.size() > 0) {
    reactor_.schedule_flush(Reactor::FlushPhase::kDiskSubmission,
                            lifetime_.guard([this, slot_index] {
                              handle_result(slot_index, run_system_call(slots_[slot_index]));
                            }));
    return;
  }
  if (queued_slot_indexes_.empty()) {
    reactor_.schedule_flush(Reactor::FlushPhase::kDiskSubmission,
                            lifetime_.guard([this] { dispatch_requests(); }));
  }
  queued_slot_indexes_.push_back(slot_index);
}

void RingDisk::dispatch_requests() {
  const Instant now = reactor_.get_time();
  // After a long iteration, completions that are not yet handled would look like a stall.
  unsigned head = 0;
  const io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(&ring_, head, completion) {
    get_progress(slots_[io_uring_cqe_get_data64(completion)].type).record_progress(now);
  }
  for (const uint32_t slot_index : queued_slot_indexes_) {
    const OperationType type = slots_[slot_index].type;
    may_block_reactor(type, now) ? offload_request(slot_index) : prepare_request(slot_index);
    get_progress(type).record_submission(now);
  }
  queued_slot_indexes_.clear();
  submit_requests();
}

ProgressTracker& RingDisk::get_progress(OperationType type) {
  return type == OperationType::kRead ? read_progress_ : mutation_progress_;
}

// Requests to a stalled device would also occupy the kernel's workers, which other disks need.
bool RingDisk::may_block_reactor(OperationType type, Instant now) {
  if (type == OperationType::kDiscard) return true;  // Linux 6.1 has no such ring operation.
  if (is_in_memory_) return false;
  const bool is_write = type == OperationType::kWrite || type == OperationType::kSyncedWrite;
  const ProgressTracker& progress = get_progress(type);
  if (!is_write || is_block_device_) return progress.is_stalled(now);
  return are_timestamps_journaled_ || !progress.has_steady_progress(now) || pending_sync_count_ > 0;
}

void RingDisk::offload_request(uint32_t slot_index) {
  auto finish = lifetime_.guard([this, slot_index](int result) {
    handle_completion(slot_index, result, reactor_.get_time());
  });
  workers_.submit_task([this, slot_index, finish = std::move(finish)]() mutable {
    reactor_.post(std::bind_front(std::move(finish), run_system_call(slots_[slot_index])));
  });
}

int RingDisk::run_system_call(const Operation& operation) const {
  const auto& [type, offset_bytes, size_bytes, buffer, done] = operation;
  const auto offset = static_cast<off_t>(offset_bytes);
  ssize_t result = 0;
  switch (type) {
    case OperationType::kRead:
      result = pread(file_.get(), buffer.bytes().last(size_bytes).data(), size_bytes, offset);
      break;
    case OperationType::kWrite:
    case OperationType::kSyncedWrite: {
      const iovec data{buffer.bytes().last(size_bytes).data(), size_bytes};
      result = pwritev2(file_.get(), &data, 1, offset, operation.get_flags());
      break;
    }
    case OperationType::kSync:
      result = fdatasync(file_.get());
      break;
    case OperationType::kAllocate:
    case OperationType::kDeallocate:
      result =
          fallocate(file_.get(), operation.get_flags(), offset, static_cast<off_t>(size_bytes));
      break;
    case OperationType::kDiscard:
      result = ioctl(file_.get(), BLKDISCARD, std::array{offset_bytes, size_bytes}.data());
      break;
  }
  return result < 0 ? -errno : static_cast<int>(result);
}

// tmpfs allocates the pages under the file's lock, which the event loop's writes need.
bool RingDisk::is_sliced(const Operation& operation) const {
  return is_in_memory_ && operation.type == OperationType::kAllocate &&
         operation.size_bytes > kAllocationSliceBytes;
}

void RingDisk::prepare_request(uint32_t slot_index) {
  ++ring_request_count_;
  reactor_.add_disk_requests(1);
  io_uring_sqe* request = io_uring_get_sqe(&ring_);
  REMORA_CHECK(request != nullptr);
  const auto& [type, offset_bytes, size_bytes, buffer, done] = slots_[slot_index];
  switch (type) {
    case OperationType::kRead:
      io_uring_prep_read(request, file_.get(), buffer.bytes().last(size_bytes).data(), size_bytes,
                         offset_bytes);
      break;
    case OperationType::kWrite:
    case OperationType::kSyncedWrite:
      io_uring_prep_write(request, file_.get(), buffer.bytes().last(size_bytes).data(), size_bytes,
                          offset_bytes);
      request->rw_flags = slots_[slot_index].get_flags();
      break;
    case OperationType::kSync:
      io_uring_prep_fsync(request, file_.get(), IORING_FSYNC_DATASYNC);
      break;
    case OperationType::kAllocate:
    case OperationType::kDeallocate:
      io_uring_prep_fallocate(
          request, file_.get(), slots_[slot_index].get_flags(), static_cast<off_t>(offset_bytes),
          static_cast<off_t>(is_sliced(slots_[slot_index]) ? kAllocationSliceBytes : size_bytes));
      break;
    case OperationType::kDiscard:
      REMORA_CHECK(false);
  }
  io_uring_sqe_set_data64(request, slot_index);
}

void RingDisk::submit_requests() {
  const int result = io_uring_submit(&ring_);
  // Requests remain queued if the kernel is short of memory.
  if (result < 0 && result != -ENOMEM) REMORA_CHECK_EQ(result, -EAGAIN);
  if (io_uring_sq_ready(&ring_) > 0) {
    submit_retry_timer_.start(kSubmitRetryDelay, [this] { submit_requests(); });
  }
}

void RingDisk::handle_events(uint32_t /*events*/) {
  // Any completion callback may destroy the disk.
  auto handle_next_completion = lifetime_.guard([this, now = reactor_.get_time()] {
    io_uring_cqe* completion = nullptr;
    REMORA_CHECK_EQ(io_uring_peek_cqe(&ring_, &completion), 0);
    const uint32_t slot_index = io_uring_cqe_get_data64(completion);
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    --ring_request_count_;
    reactor_.add_disk_requests(-1);
    handle_completion(slot_index, result, now);
  });
  for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) handle_next_completion();
}

void RingDisk::handle_completion(uint32_t slot_index, int result, Instant now) {
  get_progress(slots_[slot_index].type).record_completion(now);
  handle_result(slot_index, result);
}

void RingDisk::handle_result(uint32_t slot_index, int result) {
  Operation& operation = slots_[slot_index];
  if (is_transient_ring_error(-result)) return queue_request(slot_index);
  if (result == 0 && is_sliced(operation)) result = kAllocationSliceBytes;
  if (result > 0 && std::cmp_less(result, operation.size_bytes)) {
    operation.offset_bytes += result;
    operation.size_bytes -= result;
    queue_request(slot_index);
    return;
  }
  // Transferring nothing means that the file was truncated.
  if (result == 0 && operation.buffer.size() > 0) result = -ENODATA;
  // A block device has nothing to reserve, and some file systems cannot reserve.
  if (result == -EOPNOTSUPP && operation.type == OperationType::kAllocate) result = 0;
  if (result == -EOPNOTSUPP && operation.type == OperationType::kDiscard) result = 0;
  // Nothing in a deleted file is durable.
  const bool is_sync =
      operation.type == OperationType::kSyncedWrite || operation.type == OperationType::kSync;
  if (result >= 0 && is_sync && !is_block_device_ && is_file_deleted(file_.get())) result = -ENOENT;
  const IoError error = result < 0 ? report_failure(operation, -result) : IoError::kNone;
  Operation finished = std::move(operation);
  free_slot_indexes_.push_back(slot_index);
  if (!waiting_operations_.empty()) {
    start_operation(std::move(waiting_operations_.front()));
    waiting_operations_.pop_front();
  }
  finished.done(error);
}

IoError RingDisk::report_failure(const Operation& operation, int error_number) const {
  static constexpr std::array kTypeNames{"read",         "write",      "synced write", "sync",
                                         "deallocation", "allocation", "discard"};
  spdlog::error("{} of {} failed at offset_bytes={} size_bytes={}: {}",
                kTypeNames.at(static_cast<size_t>(operation.type)), path_, operation.offset_bytes,
                operation.size_bytes, std::generic_category().message(error_number));
  return error_number == ENOSPC || error_number == EDQUOT ? IoError::kNoSpace
                                                          : IoError::kDeviceFailed;
}

}  // namespace remora
