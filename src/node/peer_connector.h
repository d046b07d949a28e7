#pragma once

#include <array>
#include <memory>
#include <string>

#include "metadata/host_directory.h"
#include "rpc/host_channels.h"

namespace remora {

// Keeps this host connected to the kMaxPeerCount hosts from its own name on, in cyclic order, so
// that in a small cluster the pause of an unprepared migration contains no TLS handshake with its
// source. It starts at most one connection per kInterval, which leaves the handshake thread to the
// connections that requests wait for. See journal/fleet-connections.md.
class PeerConnector {
 public:
  static constexpr Duration kInterval = 100ms;
  static constexpr size_t kMaxPeerCount = 32;

  PeerConnector(EventLoop& loop, const metadata::HostDirectory& directory,
                rpc::HostChannels& channels, std::string host_name)
      : directory_(directory), channels_(channels), host_name_(std::move(host_name)), timer_(loop) {
    schedule_connection();
  }

 private:
  void schedule_connection();
  void connect_next_host();

  const metadata::HostDirectory& directory_;
  rpc::HostChannels& channels_;
  const std::string host_name_;
  std::array<std::shared_ptr<rpc::Channel>, kMaxPeerCount> peers_;
  size_t next_index_ = 0;
  Timer timer_;
};

}  // namespace remora
