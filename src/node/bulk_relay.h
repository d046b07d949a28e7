#pragma once

#include <atomic>
#include <deque>
#include <span>

#include "node/node_threads.h"
#include "rpc/stream_splicer.h"

namespace remora {

// Does the encryption and the system calls of copies' connections on the bulk threads, so that an
// I/O thread sees only their plaintext. Thread-safe. It exists for as long as those threads run.
class BulkRelay {
 public:
  // The connections mark their packets with `dscp`.
  BulkRelay(std::span<const NodeThread> threads, int dscp);

  // As Network::connect(), for `loop`.
  std::unique_ptr<Stream> connect(EventLoop& loop, const std::string& address,
                                  const std::string& peer_name);
  // Takes a detached stream, and calls `accept` on a bulk thread with a detached one in its place.
  void adopt(std::unique_ptr<Stream> stream, Network::AcceptCallback accept);

 private:
  struct Thread : NodeThread {
    explicit Thread(const NodeThread& thread) : NodeThread(thread) {}

    rpc::StreamSplicer splicer;
  };

  // In turn, because a fill connects to its sources at the same time.
  Thread& choose_thread() { return threads_[connection_count_++ % threads_.size()]; }

  std::deque<Thread> threads_;
  const int dscp_;
  std::atomic<size_t> connection_count_ = 0;
};

}  // namespace remora
