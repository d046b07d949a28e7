#pragma once

#include <thread>

#include "base/core_set.h"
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
                                                                const CoreSet& reserved_cores);
  // The threads have been stopped, and every object that used their reactors has been destroyed.
  ~ReactorThreads();

  NodeThreads get_node_threads() const;
  std::vector<Reactor*> get_io_reactors() const;

  // Each I/O thread calls `on_exit` with its index after its reactor has stopped.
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

  ReactorThreads(Reactor& control, Network& network) : control_(control), network_(network) {}

  Reactor& control_;
  Network& network_;
  std::vector<Thread> threads_;  // The bulk thread is the last.
};

}  // namespace remora
