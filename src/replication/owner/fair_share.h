#pragma once

#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// Keeps a saturating volume from queueing ahead of its neighbours, in the reactor, on the network
// and on the devices.
//
// While a member shares its store with another active volume, only a small window of bytes may be
// in flight, so a neighbour waits behind little and the volume's throughput still follows the speed
// of the device. Requests beyond the window cost credit, with which a volume works off the backlog
// of a stall or a migration at full speed. Credit accrues only while no request waits, so a volume
// that saturates the host has none.
class FairShare {
 public:
  enum class Direction : uint8_t { kRead, kWrite };

  static constexpr uint64_t kFairBytesPerSecond = 96 * kMiB;
  static constexpr Duration kMaxCreditTime = 250ms;
  static constexpr uint64_t kMinWindowBytes = 64 * kKiB;
  static constexpr Duration kSharingMemory = 250ms;

  explicit FairShare(EventLoop& loop) : loop_(loop) {}

  void record_sharing() { shared_until_ = loop_.get_time() + kSharingMemory; }
  // Sizes the window for kFairBytesPerSecond, so that a slow network does not starve the volume.
  void set_mean_latency(Duration latency);

  // Call only while a request waits, and record_start() if it returns true. It does if
  // `bytes_in_flight` is zero, so a refused request can wait for a completion.
  bool admit_request(Direction direction, uint64_t bytes_in_flight);
  void record_start(Direction direction, uint64_t bytes_in_flight, uint64_t size_bytes);

 private:
  struct Credit {
    Duration balance = kMaxCreditTime;  // At kFairBytesPerSecond. One request may overdraw it.
    Instant update_time;
    bool is_request_waiting = false;
  };

  Credit& get_credit(Direction direction) {
    return direction == Direction::kRead ? read_credit_ : write_credit_;
  }

  EventLoop& loop_;
  Instant shared_until_ = Instant::min();
  uint64_t window_bytes_ = kMinWindowBytes;
  Credit read_credit_;
  Credit write_credit_;
};

}  // namespace remora
