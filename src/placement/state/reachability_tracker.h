#pragma once

#include <optional>

#include "io/event_loop.h"

namespace remora::placement {

// Detects that many hosts are going down or returning together. The polls then show an arbitrary
// part of that event: a power cut, or a fault of this instance's network, load or TLS handshakes.
// Performs no I/O.
class ReachabilityTracker {
 public:
  // Records that one host has become unreachable, or has ceased to be.
  void record_change(bool is_unreachable, Instant now);
  // Ends shortly after the last change, and at the latest 15 s after the first of a series.
  bool is_changing(Instant now) const;

 private:
  int unreachable_host_count_ = 0;
  // Of the latest series of changes during which many hosts were unreachable.
  Instant first_change_time_;
  std::optional<Instant> last_change_time_;
};

}  // namespace remora::placement
