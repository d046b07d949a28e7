#pragma once

#include <cstdint>

namespace remora {

// Running totals of the requests that this thread should poll for a while, because a guest waits
// for each of its I/O requests. See journal/closed-loop-polling.md.
struct PollingRequests {
  uint64_t get_total() const { return guest_count + peer_count; }

  uint64_t guest_count = 0;  // For a guest of this thread. Channels forward these to their peers.
  uint64_t peer_count = 0;
};

inline constinit thread_local PollingRequests polling_requests;

}  // namespace remora
