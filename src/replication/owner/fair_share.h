#pragma once

#include <algorithm>

#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// Keeps a saturating volume from queueing ahead of its neighbours, in the reactor, on the network
// and on the devices.
//
// While a member shares its store with another active volume, requests beyond a guaranteed rate
// start only if few bytes are in flight. A neighbour then waits behind one small transfer at most,
// and the volume's throughput still follows the speed of the device. A volume below the guaranteed
// rate saves up credit, with which it works off the backlog of a stall or a migration at full
// speed.
class FairShare {
 public:
  static constexpr uint64_t kGuaranteedBytesPerSecond = 128 * kMiB;
  static constexpr Duration kMaxBurst = 100ms;  // Of the guaranteed rate.
  static constexpr Duration kMaxDebt = 1ms;
  static constexpr uint64_t kExcessWindowBytes = 64 * kKiB;
  static constexpr Duration kSharingMemory = 250ms;

  explicit FairShare(EventLoop& loop) : loop_(loop) {}

  void record_sharing() { shared_until_ = loop_.get_time() + kSharingMemory; }

  // Always true if `bytes_in_flight` is zero, so a refused request can wait for a completion.
  bool can_start(uint64_t bytes_in_flight) const {
    if (bytes_in_flight < kExcessWindowBytes) return true;
    const Instant now = loop_.get_time();
    return now >= shared_until_ || paid_until_ <= now;
  }

  void record_start(uint64_t size_bytes) {
    const Instant now = loop_.get_time();
    const Duration cost = Duration(1s) * size_bytes / kGuaranteedBytesPerSecond;
    paid_until_ = std::min(std::max(paid_until_, now - kMaxBurst) + cost, now + kMaxDebt);
  }

 private:
  EventLoop& loop_;
  Instant shared_until_ = Instant::min();
  Instant paid_until_ = Instant::min();  // When the guaranteed rate will have covered the requests.
};

}  // namespace remora
