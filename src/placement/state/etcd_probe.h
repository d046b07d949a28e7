#pragma once

#include <vector>

#include "io/key_value_store.h"

namespace remora::placement {

// Returns a write whose condition, on the generation key, never holds. Under an alarm etcd still
// answers reads, so only a write shows that it works.
Transaction make_probe_transaction();

// Finds out whether etcd accepts writes. Sends nothing while nobody asks.
class EtcdProbe {
 public:
  EtcdProbe(EventLoop& loop, KeyValueStore& store) : loop_(loop), store_(store), timer_(loop) {}

  // Calls `done` within 2 s. If `allows_cached`, a result from the last 2 s is passed at once.
  void check_etcd(bool allows_cached, StatusCallback done);

 private:
  void finish_probe(const absl::Status& status);

  EventLoop& loop_;
  KeyValueStore& store_;
  std::vector<StatusCallback> waiters_;
  absl::Status result_;
  Instant result_expiry_ = Instant::min();
  Timer timer_;
  Lifetime probe_lifetime_;
};

}  // namespace remora::placement
