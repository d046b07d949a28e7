#pragma once

#include <thread>

#include "base/core_set.h"
#include "daemon/volume_loops.h"
#include "node/node_threads.h"
#include "reactor/reactor.h"

namespace remora {

// The bulk and I/O threads of a host daemon, whose main thread is the control thread.
class ReactorThreads {
 public:
  // `control` and `network` outlive the result. `reserved_cores` is empty, or has one core for each
  // I/O thread.
  static absl::StatusOr<std::unique_ptr<ReactorThreads>> create(Reactor& control, Network& network,
                                                                size_t io_thread_count,
                                                                size_t store_count,
                                                                const CoreSet& reserved_cores);
  // The threads have been stopped, and every object that used their reactors has been destroyed.
  ~ReactorThreads();

  NodeThreads get_node_threads() const;
  std::vector<Reactor*> get_io_reactors() const;

  // `on_exit` runs at least once for each I/O loop, on its last thread, after that has stopped. The
  // indexes of the volumes' loops follow those of the reactors.
  void start_threads(const std::function<void(size_t)>& on_exit);
  void stop_threads();

 private:
  struct Thread {
    std::string name;
    std::unique_ptr<Reactor> reactor;
    std::unique_ptr<Network> network;
    std::optional<int> reserved_core;
    std::thread thread;
  };

  ReactorThreads(Reactor& control, Network& network, size_t io_thread_count)
      : control_(control), network_(network), io_thread_count_(io_thread_count) {}
  void finish_io_thread(size_t thread_index);

  Reactor& control_;
  Network& network_;
  std::vector<Thread> threads_;  // The I/O threads, then the bulk threads.
  const size_t io_thread_count_;
  std::unique_ptr<VolumeLoops> volume_loops_;
  std::function<void(size_t)> on_exit_;
};

}  // namespace remora
