#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace remora {

// Proof that no later epoch serves writes yet. It runs from the sending of a request that members
// on three hosts accepted, or of an etcd read that showed the epoch as current. This is the only
// use of time for safety.
class ReadLease {
 public:
  // How long a takeover waits after its seal.
  static constexpr Duration kExpiryWait = 1100ms;
  // Linux lets a time daemon slew each clock by up to 11%, and 0.89 / 1.11 exceeds 4 / 5.
  static constexpr Duration kDuration = kExpiryWait * 4 / 5;

  explicit ReadLease(EventLoop& loop) : loop_(loop) {}

  void extend(Instant send_time) { expiry_ = std::max(expiry_, send_time + kDuration); }
  bool is_valid_for(Duration margin) const { return loop_.get_time() + margin < expiry_; }
  bool was_extended_since(Instant time) const { return expiry_ >= time + kDuration; }
  bool is_valid() const { return is_valid_for(Duration::zero()); }

 private:
  EventLoop& loop_;
  Instant expiry_ = Instant::min();
};

}  // namespace remora
