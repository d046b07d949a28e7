#pragma once

#include <memory>
#include <utility>

#include "base/types.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace remora::rpc {

// Returns the two ends of an in-process connection; each reports `peer` as its peer. Both belong to
// `loop` until they are detached. Bytes are copied once, and attached buffers never. On one loop
// they are delivered in the iteration that wrote them; between two, an iteration's output is one
// message. handle_output_drained() follows only a queue of kPipeSegmentBytes or more.
std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> create_stream_pair(
    EventLoop& loop, const PeerIdentity& peer);

// Returns one end of a pair, and passes the other, detached, to `accept` on `peer_loop`.
std::unique_ptr<Stream> connect_to_loop(EventLoop& loop, EventLoop& peer_loop,
                                        const PeerIdentity& peer, Network::AcceptCallback accept);

inline constexpr size_t kPipeSegmentBytes = 256 * kKiB;

}  // namespace remora::rpc
