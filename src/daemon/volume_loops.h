#pragma once

#include <deque>

#include "daemon/idle_core_monitor.h"
#include "node/node_threads.h"
#include "reactor/loop_balancer.h"
#include "reactor/movable_loop.h"

namespace remora {

// The event loops of a host's volumes, which it moves between the I/O threads by their load.
// Also tells those threads whether the host has idle cores.
// Thread ownership: the control thread.
class VolumeLoops {
 public:
  // Further volumes share loops. Each loop has its own connections, which a restart must open.
  static constexpr size_t kLoopCount = 32;

  // All arguments outlive this object. Stores run on the first `store_count` reactors. With
  // `may_join_stores`, a volume with a light load moves to its local store's thread.
  VolumeLoops(Reactor& control, Network& network, std::vector<Reactor*> reactors,
              size_t store_count, bool may_join_stores);

  std::vector<NodeThread> get_node_threads();
  MovableLoop& get_loop(size_t index) { return loops_[index]; }  // Thread-safe.
  // See MovableLoop.
  bool drop_callbacks();

 private:
  void balance_loops();
  void sample_idle_cores();

  Reactor& control_;
  const std::vector<Reactor*> reactors_;
  const bool may_join_stores_;
  LoopBalancer balancer_;
  std::deque<MovableLoop> loops_;
  std::vector<std::unique_ptr<Network>> networks_;
  Instant sample_time_;
  // The busy durations at that time.
  std::vector<Duration> thread_durations_;
  std::array<Duration, kLoopCount> loop_durations_{};
  Timer timer_;
  IdleCoreMonitor idle_core_monitor_;
  Timer idle_core_timer_;
};

}  // namespace remora
