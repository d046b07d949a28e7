#pragma once

#include <set>

#include "base/worker_pool.h"
#include "node/node.h"

namespace remora {

// Tests whether the devices that a stop would wait for complete a write. The kernel can neither end
// nor replace a process that waits for a device, and an idle store does not notice a hang.
class DeviceProbe {
 public:
  // `on_answer` runs after each device's answer.
  DeviceProbe(EventLoop& loop, const Node& node, Callback<void()> on_answer)
      : loop_(loop), node_(node), on_answer_(std::move(on_answer)) {}

  // Discards the answers to earlier probes.
  void start_probe();
  // Fails while a device has not answered. An error is an answer, and so is a wait for space.
  absl::Status check_answers() const;
  // Fails if a store's requests are overdue.
  absl::Status check_stores_respond() const;

 private:
  // Returns the function that records the answer.
  Callback<void()> expect_answer(const std::string& path);

  EventLoop& loop_;
  const Node& node_;
  Callback<void()> on_answer_;
  std::set<std::string> unanswered_paths_;
  Lifetime probe_lifetime_;
  WorkerPool worker_{"device-probe", 1};
};

}  // namespace remora
