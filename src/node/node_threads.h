// The threads of a host. docs/architecture.md says what each runs.
#pragma once

#include <vector>

#include "io/event_loop.h"
#include "io/network.h"

namespace remora {

struct NodeThread {
  EventLoop& loop;
  Network& network;
};

// They need not be distinct.
struct NodeThreads {
  NodeThread control;
  std::vector<NodeThread> bulk;  // Not empty.
  std::vector<NodeThread> io;    // Not empty. The loop of every data directory is one of these.
  // Not empty. Each volume gets one of these, which may run on any I/O thread at a time.
  std::vector<NodeThread> volumes;
};

// Returns the index of the I/O thread for a host's data directory.
constexpr size_t get_store_thread_index(size_t directory_index, size_t thread_count) {
  return directory_index % thread_count;
}

}  // namespace remora
