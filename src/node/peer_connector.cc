#include "node/peer_connector.h"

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
  const auto next = hosts.upper_bound(previous_host_);
  previous_host_ = (next == hosts.end() ? hosts.begin() : next)->first;
  channels_.get_channel(previous_host_).connect();
}

}  // namespace remora
