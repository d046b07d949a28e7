#pragma once

#include <optional>
#include <string>

#include "metadata/host_directory.h"
#include "rpc/host_channels.h"

namespace remora::monitoring {

// Channels to whichever placement instance leads, and to the hosts. Thread ownership: `loop`.
class ClusterClient {
 public:
  ClusterClient(EventLoop& loop, Network& network, KeyValueStore& store);

  // Empty while no instance leads.
  const std::string& get_leader_address() const { return leader_address_; }
  // A change of leader drops the calls that are pending on its channel.
  absl::StatusOr<rpc::Channel*> get_leader_channel();
  absl::StatusOr<rpc::Channel*> get_host_channel(const std::string& host);

 private:
  void handle_leader_update(const WatchUpdate& update);

  EventLoop& loop_;
  Network& network_;
  std::string leader_address_;
  std::optional<rpc::Channel> leader_channel_;
  std::unique_ptr<KeyValueStore::Watch> leader_watch_;
  metadata::HostDirectory directory_;
  rpc::HostChannels host_channels_;
};

}  // namespace remora::monitoring
