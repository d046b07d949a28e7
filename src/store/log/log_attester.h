#pragma once

#include "store/device/device.h"
#include "store/log/log_writer.h"

namespace remora::store {

// Recovery takes a damaged batch for a torn write, and drops it, unless something records that it
// was durable. Later batches do, but the last one has none. So the log's durable position is also
// written to a fixed block, the attestation, shortly after it has advanced.
class LogAttester {
 public:
  static constexpr Duration kDelay = 50ms;

  LogAttester(Device& device, const LogWriter& log)
      : device_(device), log_(log), timer_(device.get_loop()) {}

  // Called when the durable position has advanced.
  void schedule_attestation();
  // `done` runs when the current durable position is attested.
  void attest_now(Disk::Completion done);

 private:
  void write_attestation();

  Device& device_;
  const LogWriter& log_;
  Timer timer_;
  bool is_writing_ = false;
  std::vector<Disk::Completion> waiters_;  // For the next write.
};

}  // namespace remora::store
