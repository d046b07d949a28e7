#include "node/peer_connector.h"

#include <algorithm>
#include <iterator>

namespace remora {

void PeerConnector::schedule_connection() {
  timer_.start(kInterval, [this] {
    connect_next_host();
    schedule_connection();
  });
}

void PeerConnector::connect_next_host() {
  const auto& hosts = directory_.get_hosts();
  if (hosts.empty()) return;
  const size_t index = next_index_ % std::min(hosts.size(), kMaxPeerCount);
  next_index_ = index + 1;
  auto peer = hosts.lower_bound(host_name_);
  const auto wrapped_count = std::ranges::advance(peer, static_cast<ptrdiff_t>(index), hosts.end());
  if (peer == hosts.end()) peer = std::next(hosts.begin(), wrapped_count);
  peers_[index] = channels_.share_channel(peer->first, {});
  peers_[index]->connect();
}

}  // namespace remora
