#pragma once

#include <optional>
#include <string>

#include "metadata/host_directory.h"
#include "metadata/record_cache.h"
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
  void set_leader_address(const std::string& address);

  EventLoop& loop_;
  Network& network_;
  std::string leader_address_;
  std::optional<rpc::Channel> leader_channel_;
  metadata::RecordCache<proto::Leader> leader_record_;
  metadata::HostDirectory directory_;
  rpc::HostChannels host_channels_;
};

}  // namespace remora::monitoring
