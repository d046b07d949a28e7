#pragma once

#include <liburing.h>

#include <deque>
#include <vector>

#include "io/disk.h"
#include "os/file_descriptor.h"
#include "reactor/reactor.h"

namespace remora {

// A Disk with its own io_uring. One system call submits all the requests of an iteration, and the
// reactor watches the ring's descriptor for completions.
// Reads and writes of a tmpfs file bypass the ring, which would wake a worker thread for each copy.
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
  void sync(Completion done) override;
  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;

 private:
  enum class OperationType : uint8_t { kRead, kWrite, kSyncedWrite, kSync, kDeallocate, kAllocate };
  struct Operation {
    OperationType type = OperationType::kSync;
    // The range that remains to be transferred, which ends where `buffer` ends.
    uint64_t offset_bytes = 0;
    uint64_t size_bytes = 0;
    Buffer buffer;
    Completion done;
  };

  RingDisk(Reactor& reactor, FileDescriptor file, std::string path, uint64_t size_bytes,
           const io_uring& ring);

  void start_operation(Operation operation);
  bool is_sliced(const Operation& operation) const;
  void prepare_request(uint32_t slot_index);
  void copy_data(uint32_t slot_index);
  void submit_requests();
  void handle_events(uint32_t events) override;
  void handle_result(uint32_t slot_index, int result);
  IoError report_failure(const Operation& operation, int error_number) const;

  Reactor& reactor_;
  FileDescriptor file_;
  std::string path_;
  uint64_t size_bytes_;
  bool is_in_memory_;
  io_uring ring_;
  std::vector<Operation> slots_;  // A request's user data is its index here.
  std::vector<uint32_t> free_slot_indexes_;
  size_t scheduled_copy_count_ = 0;  // Slots that wait for copy_data().
  std::deque<Operation> waiting_operations_;
  Timer submit_retry_timer_;
  Lifetime lifetime_;
};

}  // namespace remora
