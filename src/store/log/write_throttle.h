#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "store/device/device.h"
#include "store/space/segment_table.h"

namespace remora::store {

// Paces acknowledgements while free segments run out, so that writers slow down to the speed at
// which segments are freed instead of being refused. The replicas that wait share the rate equally,
// so a light one does not wait behind a heavy one. Each replica's completions stay in order.
class WriteThrottle {
 public:
  // No completion waits longer.
  static constexpr Duration kMaxDelay = 250ms;

  // Fills slow down first, so that they do not take the segments that appends need.
  enum class Kind : uint8_t { kAppends, kFills };

  WriteThrottle(Device& device, const SegmentTable& segments, Kind kind = Kind::kAppends)
      : device_(device), segments_(segments), kind_(kind), timer_(device.get_loop()) {}

  // Runs `done`, possibly at once, with `error` or else with that of the device. `block_count` is
  // the data that it acknowledges.
  void complete_request(ReplicaKey owner, uint64_t block_count, IoError error,
                        Disk::Completion done);
  // The waiting completions of `owner` will receive kDeleted.
  void mark_deleted(ReplicaKey owner);

 private:
  struct Request {
    uint64_t block_count = 0;
    Instant deadline;
    IoError error = IoError::kNone;
    Disk::Completion done;
  };
  struct Queue {
    Instant last_release_time;
    std::deque<Request> requests;  // Never empty.
  };

  Duration get_block_delay() const;
  void run_completion(IoError error, Disk::Completion& done) const;
  void release_due_requests();

  Device& device_;
  const SegmentTable& segments_;
  const Kind kind_;
  absl::btree_map<ReplicaKey, Queue> queues_;
  Timer timer_;
};

}  // namespace remora::store
