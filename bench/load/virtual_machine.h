// Blocking control of one Guest from outside the I/O thread, as a hypervisor has of a VM.
// Thread ownership: the scenario's thread, except for take_statistics().
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <vector>

#include "bench/load/guest.h"
#include "bench/load/io_thread.h"

namespace remora::bench {

class VirtualMachine {
 public:
  VirtualMachine(IoThread& io_thread, Connection connection, VolumeModel& model, Seconds timeout,
                 uint64_t request_memory_bytes);
  ~VirtualMachine();
  VirtualMachine(const VirtualMachine&) = delete;
  VirtualMachine& operator=(const VirtualMachine&) = delete;

  // Replaces the running workload, and resumes the guest.
  absl::Status start_workload(const WorkloadOptions& options);
  // Drops the arrivals that were not taken yet, and waits for the pending requests.
  void stop_workload();
  // Runs a single-pass workload. Returns the guest's failure, or kCancelled on an interrupt.
  absl::Status run_pass(const WorkloadOptions& options);

  // Waits for the pending requests. Arrivals accumulate until resume().
  void pause();
  void resume();
  // Resumes with an additional write, ahead of the accumulated arrivals.
  void resume_with_write();
  // See Guest::replace_connection. Fails if the export has another size.
  absl::StatusOr<std::optional<Connection>> replace_connection(Connection connection);
  // Waits until a connection's first write completes after `time`, and returns the time since.
  absl::StatusOr<Seconds> wait_for_first_write(Clock::time_point time);

  // Measures how many distinct blocks are written between the two calls.
  void start_change_tracking();
  uint64_t count_changed_bytes();

  // The guest's failure, if any.
  absl::Status get_status();
  GuestCounters get_counters();
  // Returns the statistics since the last call.
  std::unique_ptr<Statistics> take_statistics();

 private:
  // Also ends when the guest fails or the process is interrupted, and then returns the cause.
  absl::Status wait_until(absl::FunctionRef<bool()> predicate);

  IoThread& io_thread_;
  uint64_t size_bytes_;
  std::vector<bool> changed_blocks_;
  Guest guest_;
};

}  // namespace remora::bench
