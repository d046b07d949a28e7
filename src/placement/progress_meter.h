#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/types.h"
#include "io/event_loop.h"
#include "proto/maintenance.pb.h"

namespace remora::placement {

using RemainingBytes = absl::flat_hash_map<VolumeId, uint64_t>;  // Iterated only for sums.

// Derives the rate of a set of copies from samples of their remaining bytes. Volumes that join the
// set, or grow, do not lower the rate. Performs no I/O.
class ProgressMeter {
 public:
  static constexpr Duration kWindow = 30s;

  void add_sample(Instant time, RemainingBytes remaining);
  const RemainingBytes& get_last_sample() const { return last_remaining_; }
  // `remaining` may be newer than the last sample.
  proto::Progress make_progress(const RemainingBytes& remaining) const;

 private:
  struct Sample {
    Instant time;
    uint64_t copied_bytes;  // Since the first sample.
  };

  RemainingBytes last_remaining_;
  std::deque<Sample> samples_;
};

}  // namespace remora::placement
