#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "base/types.h"
#include "io/event_loop.h"
#include "proto/maintenance.pb.h"

namespace remora::placement {

struct RemainingCopy {
  uint64_t bytes = 0;
  ReplicaId target = {};      // Zero until the copy has started.
  uint64_t filled_bytes = 0;  // The target's counter.
};
using RemainingCopies = absl::flat_hash_map<VolumeId, RemainingCopy>;  // Iterated only for sums.

// Derives the rate of a set of copies from samples of their remaining bytes. Volumes that join the
// set, or grow, do not lower the rate, and neither does time in which all copies were blocked.
// Performs no I/O.
class ProgressMeter {
 public:
  static constexpr Duration kWindow = 30s;
  // After this long without progress the rate is zero, and the next progress starts a new window.
  static constexpr Duration kBlockedTimeout = 5s;

  // `is_finished` tells a copy that has left the set because it finished from one that was
  // cancelled.
  void add_sample(Instant time, RemainingCopies remaining,
                  absl::FunctionRef<bool(VolumeId, const RemainingCopy&)> is_finished);
  const RemainingCopies& get_last_sample() const { return last_remaining_; }
  // `remaining` may be newer than the last sample.
  proto::Progress make_progress(const RemainingCopies& remaining) const;

 private:
  struct Sample {
    Instant time;
    uint64_t copied_bytes;  // Since the first sample.
  };

  RemainingCopies last_remaining_;
  std::deque<Sample> samples_;
  Instant blocked_time_ =
      Instant::min();  // When the copies count as blocked, unless they progress.
};

}  // namespace remora::placement
