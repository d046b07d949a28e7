#pragma once

#include <string>

#include "metadata/host_directory.h"
#include "rpc/host_channels.h"

namespace remora {

// Keeps this host connected to every registered host, so that the pause of an unprepared migration
// contains no TLS handshake. It starts at most one connection per kInterval, which leaves the
// handshake thread to the connections that requests wait for.
class PeerConnector {
 public:
  static constexpr Duration kInterval = 100ms;

  PeerConnector(EventLoop& loop, const metadata::HostDirectory& directory,
                rpc::HostChannels& channels)
      : directory_(directory), channels_(channels), timer_(loop) {
    schedule_connection();
  }

 private:
  void schedule_connection();
  void connect_next_host();

  const metadata::HostDirectory& directory_;
  rpc::HostChannels& channels_;
  std::string previous_host_;
  Timer timer_;
};

}  // namespace remora
