#pragma once

#include <absl/status/statusor.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <memory>

#include "base/bytes.h"
#include "frontend/vhost_user_blk/mapping_budget.h"
#include "frontend/vhost_user_blk/protocol.h"
#include "os/descriptor_passing.h"

namespace remora::vhost {

// A mapping of a client's file. The client may change the bytes at any time, and may truncate the
// file. An access then does not raise SIGBUS: private zero pages replace the whole mapping, and
// has_faulted() becomes true. So data that was read is valid only if that is false afterwards.
// Thread ownership: one thread at a time.
class SharedMemory {
 public:
  static absl::StatusOr<std::unique_ptr<SharedMemory>> map_file(
      SharedDescriptor file, FileRange range,
      std::shared_ptr<MappingBudget> budget = MappingBudget::create());
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  MutableBytes get_bytes() const { return bytes_; }
  bool is_mapping_of(const FileDescriptor& file, FileRange range) const;
  bool has_faulted() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return has_faulted_ != 0;
  }

 private:
  SharedMemory(SharedDescriptor file, FileRange range, MutableBytes mapping, MutableBytes bytes,
               std::shared_ptr<MappingBudget> budget);

  static void handle_bus_error(int signal_number, siginfo_t* information, void* context);

  SharedDescriptor file_;
  FileRange range_;
  MutableBytes mapping_;  // The whole pages that contain `bytes_`.
  MutableBytes bytes_;
  std::shared_ptr<MappingBudget> budget_;
  volatile std::sig_atomic_t has_faulted_ = 0;
  SharedMemory* next_;  // In the list of all mappings.
};

}  // namespace remora::vhost
