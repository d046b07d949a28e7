#pragma once

#include "node/node_threads.h"
#include "rpc/stream_splicer.h"

namespace remora {

// Does the encryption and the system calls of copies' connections on the bulk thread, so that an
// I/O thread sees only their plaintext. Thread-safe. It exists for as long as that thread runs.
class BulkRelay {
 public:
  explicit BulkRelay(NodeThread thread) : thread_(thread) {}

  // As Network::connect(), for `loop`.
  std::unique_ptr<Stream> connect(EventLoop& loop, const std::string& address,
                                  const std::string& peer_name);
  // Takes a detached stream, and calls `accept` on the bulk thread with a detached one in its
  // place.
  void adopt(std::unique_ptr<Stream> stream, Network::AcceptCallback accept);

 private:
  NodeThread thread_;
  rpc::StreamSplicer splicer_;
};

}  // namespace remora
