#pragma once

#include <liburing.h>

#include <atomic>
#include <deque>
#include <vector>

#include "base/worker_pool.h"
#include "disk/progress_tracker.h"
#include "io/disk.h"
#include "os/file_descriptor.h"
#include "reactor/reactor.h"

namespace remora {

// A Disk with its own io_uring. One system call submits all the requests of an iteration, and the
// reactor watches the ring's descriptor for completions.
// Reads and writes of a tmpfs file bypass the ring, which would wake a worker thread for each copy.
//
// On ext4, io_uring_submit() blocks while the journal is being written, because a write updates the
// modification time. So without `lazytime`, every write uses a worker thread. Other files' writes
// use the ring while the device completes writes and no map syncs the file system. See
// journal/hung-devices.md.
class RingDisk final : public Disk, private Reactor::DescriptorHandler {
 public:
  // Further operations wait in order of arrival, so neither queue of the ring can overflow.
  static constexpr uint32_t kMaxOperationsInFlight = 512;

  // `path` is for log messages.
  static absl::StatusOr<std::unique_ptr<Disk>> create(Reactor& reactor, FileDescriptor file,
                                                      std::string path, uint64_t size_bytes);
  // Blocks until the kernel has finished the operations that were submitted.
  ~RingDisk() override;

  uint64_t get_size_bytes() const override { return size_bytes_; }
  void read(uint64_t offset_bytes, Buffer buffer, Completion done) override;
  void write(uint64_t offset_bytes, Buffer buffer, Durability durability, Completion done) override;
  void transfer_in_bulk(BulkTransfer transfer, Completion done) override;
  void sync(Completion done) override;
  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;
  // Requires a block device.
  void discard(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;

 private:
  enum class OperationType : uint8_t {
    kRead,
    kWrite,
    kSyncedWrite,
    kSync,
    kDeallocate,
    kAllocate,
    kDiscard
  };
  struct Operation {
    int get_flags() const;  // Of pwritev2() or fallocate().

    OperationType type = OperationType::kSync;
    // The range that remains to be transferred, which ends where `buffer` ends.
    uint64_t offset_bytes = 0;
    uint64_t size_bytes = 0;
    Buffer buffer;
    Completion done;
  };

  RingDisk(Reactor& reactor, FileDescriptor file, std::string path, uint64_t size_bytes,
           const io_uring& ring);

  void offload_transfer(BulkTransfer transfer, Completion done);
  void start_operation(Operation operation);
  void queue_request(uint32_t slot_index);
  void dispatch_requests();
  ProgressTracker& get_progress(OperationType type);
  bool may_block_reactor(OperationType type, Instant now);
  void offload_request(uint32_t slot_index);
  // Blocks, on any thread. Returns what the ring would: a byte count, or a negated errno.
  int run_system_call(const Operation& operation) const;
  bool is_sliced(const Operation& operation) const;
  void prepare_request(uint32_t slot_index);
  void submit_requests();
  void handle_events(uint32_t events) override;
  void handle_completion(uint32_t slot_index, int result, Instant now);
  void handle_result(uint32_t slot_index, int result);
  IoError report_failure(const Operation& operation, int error_number) const;

  Reactor& reactor_;
  FileDescriptor file_;
  std::string path_;
  uint64_t size_bytes_;
  bool is_in_memory_;
  bool is_block_device_;
  bool are_timestamps_journaled_;
  const std::atomic<int>& pending_sync_count_;
  io_uring ring_;
  std::vector<Operation> slots_;  // A request's user data is its index here.
  std::vector<uint32_t> free_slot_indexes_;
  std::vector<uint32_t> queued_slot_indexes_;  // They wait for dispatch_requests().
  size_t ring_request_count_ = 0;              // Prepared or submitted.
  ProgressTracker read_progress_;
  ProgressTracker mutation_progress_;  // A device may complete reads while its writes hang.
  std::deque<Operation> waiting_operations_;
  Timer submit_retry_timer_;
  Lifetime lifetime_;
  // Not io_uring's workers, which all rings of a thread share. Destroyed first: they use `slots_`.
  WorkerPool workers_{"disk", /*max_thread_count=*/16, WorkerPool::Priority::kElevated};
  // Separate, so that a guest's request never waits for a copy's.
  WorkerPool bulk_workers_{"disk-bulk", /*max_thread_count=*/16};
};

}  // namespace remora
