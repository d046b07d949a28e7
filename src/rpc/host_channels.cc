#include "rpc/host_channels.h"

#include "rpc/stream_pair.h"

namespace remora::rpc {

HostChannels::HostChannels(EventLoop& loop, Network& network, AddressResolver resolve_address)
    : loop_(loop), network_(network), resolve_address_(std::move(resolve_address)) {}

void HostChannels::set_local_host(std::string host, Server& server) {
  local_host_ = std::move(host);
  local_server_ = &server;
}

Channel& HostChannels::get_channel(const std::string& host, TrafficClass traffic_class) {
  std::map<std::string, Channel>& channels = channels_[traffic_class];
  if (const auto entry = channels.find(host); entry != channels.end()) return entry->second;
  return channels.try_emplace(host, loop_, host, [this, host = host] { return open_stream(host); })
      .first->second;
}

std::unique_ptr<Stream> HostChannels::open_stream(const std::string& host) {
  if (local_server_ != nullptr && host == local_host_) {
    auto [client_stream, server_stream] = create_stream_pair(loop_, {host, PeerRole::kHost});
    local_server_->accept(std::move(server_stream));
    return std::move(client_stream);
  }
  const std::string address = resolve_address_(host);
  return address.empty() ? nullptr : network_.connect(address, host);
}

}  // namespace remora::rpc
