#pragma once

#include <optional>

#include "io/event_loop.h"

namespace remora::placement {

// Counts the hosts whose polls time out, and detects that many are falling silent or returning.
// The cause is then usually this instance: its network, its load, or its queue of TLS handshakes.
// Performs no I/O.
class SilenceTracker {
 public:
  // Records that one host has become silent, or has ceased to be.
  void record_change(bool is_silent, Instant now);
  // Ends shortly after the last change, and at the latest 15 s after the first of a series.
  bool is_changing(Instant now) const;

 private:
  int silent_host_count_ = 0;
  // Of the latest series of changes during which many hosts were silent.
  Instant first_change_time_;
  std::optional<Instant> last_change_time_;
};

}  // namespace remora::placement
