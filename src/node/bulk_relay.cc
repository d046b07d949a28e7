#include "node/bulk_relay.h"

#include "rpc/stream_pair.h"

namespace remora {

BulkRelay::BulkRelay(std::span<const NodeThread> threads, int dscp)
    : threads_(threads.begin(), threads.end()), dscp_(dscp) {}

std::unique_ptr<Stream> BulkRelay::connect(EventLoop& loop, const std::string& address,
                                           const std::string& peer_name) {
  Thread& thread = choose_thread();
  return rpc::connect_to_loop(
      loop, thread.loop, {}, [=, this, &thread](std::unique_ptr<Stream> stream) {
        stream->attach(thread.loop);
        std::unique_ptr<Stream> connection = thread.network.connect(address, peer_name);
        connection->set_dscp(dscp_);
        thread.splicer.splice_streams(std::move(stream), std::move(connection));
      });
}

void BulkRelay::adopt(std::unique_ptr<Stream> stream, Network::AcceptCallback accept) {
  Thread& thread = choose_thread();
  thread.loop.post(
      [this, &thread, stream = std::move(stream), accept = std::move(accept)]() mutable {
        stream->attach(thread.loop);
        stream->set_dscp(dscp_);
        auto [near_end, far_end] = rpc::create_stream_pair(thread.loop, stream->get_peer());
        far_end->detach();
        accept(std::move(far_end));
        thread.splicer.splice_streams(std::move(stream), std::move(near_end));
      });
}

}  // namespace remora
