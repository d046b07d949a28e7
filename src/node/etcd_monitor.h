#pragma once

#include <string>

#include "io/key_value_store.h"

namespace remora {

// Finds out whether this host can use etcd. Sends nothing while nobody asks.
class EtcdMonitor {
 public:
  static constexpr Duration kProbeInterval = 5s;

  EtcdMonitor(EventLoop& loop, KeyValueStore& store) : loop_(loop), store_(store) {}

  // Returns why the last probe failed, or "". Starts the next one if it is due, which after a
  // failure it is at once.
  const std::string& poll_failure();

 private:
  EventLoop& loop_;
  KeyValueStore& store_;
  Instant next_probe_time_ = loop_.get_time() + kProbeInterval;  // The boot has just used etcd.
  std::string failure_;
  Lifetime lifetime_;
};

}  // namespace remora
