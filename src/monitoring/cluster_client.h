#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/key_value_store.h"
#include "rpc/host_channels.h"

namespace remora::monitoring {

// Channels to whichever placement instance leads, and to the hosts. Thread ownership: `loop`.
class ClusterClient {
 public:
  ClusterClient(EventLoop& loop, Network& network, KeyValueStore& store, std::string own_address);

  // Empty while no instance leads.
  const std::string& get_leader_address() const { return leader_address_; }
  // A change of leader drops the calls that are pending on its channel. While no leader is known,
  // calls go to the instance at `own_address`, whose errors name the cause. Fails until etcd has
  // answered, because the instance accepts no connection before it has loaded the revocations.
  absl::StatusOr<rpc::Channel*> get_leader_channel();
  absl::StatusOr<rpc::Channel*> get_host_channel(const std::string& host);

 private:
  void handle_leader_update(const WatchUpdate& update);
  void handle_host_update(const WatchUpdate& update);
  std::string get_host_address(const std::string& host) const;

  EventLoop& loop_;
  Network& network_;
  const std::string own_address_;
  std::string leader_address_;
  bool has_read_etcd_ = false;
  std::optional<rpc::Channel> leader_channel_;
  std::unique_ptr<KeyValueStore::Watch> leader_watch_;
  std::map<std::string, std::string> host_addresses_;  // By the key of the host's record.
  std::unique_ptr<KeyValueStore::Watch> host_watch_;
  rpc::HostChannels host_channels_;
};

}  // namespace remora::monitoring
