#include "node/bulk_relay.h"

#include "rpc/stream_pair.h"

namespace remora {

std::unique_ptr<Stream> BulkRelay::connect(EventLoop& loop, const std::string& address,
                                           const std::string& peer_name) {
  return rpc::connect_to_loop(loop, thread_.loop, {}, [=, this](std::unique_ptr<Stream> stream) {
    stream->attach(thread_.loop);
    splicer_.splice_streams(std::move(stream), thread_.network.connect(address, peer_name));
  });
}

void BulkRelay::adopt(std::unique_ptr<Stream> stream, Network::AcceptCallback accept) {
  thread_.loop.post([this, stream = std::move(stream), accept = std::move(accept)]() mutable {
    stream->attach(thread_.loop);
    auto [near_end, far_end] = rpc::create_stream_pair(thread_.loop, stream->get_peer());
    far_end->detach();
    accept(std::move(far_end));
    splicer_.splice_streams(std::move(stream), std::move(near_end));
  });
}

}  // namespace remora
