#pragma once

#include <memory>
#include <utility>

#include "io/event_loop.h"
#include "io/network.h"

namespace remora::rpc {

// Returns the two ends of an in-process connection; each reports `peer` as its peer. Bytes are
// copied once, and delivered through EventLoop::defer in the iteration that wrote them.
std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> create_stream_pair(
    EventLoop& loop, const PeerIdentity& peer);

}  // namespace remora::rpc
