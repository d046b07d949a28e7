#include "monitoring/cluster_client.h"

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/names.h"

namespace remora::monitoring {

using metadata::kPlacementName;

ClusterClient::ClusterClient(EventLoop& loop, Network& network, KeyValueStore& store)
    : loop_(loop),
      network_(network),
      leader_watch_(store.watch(metadata::kLeaderKey,
                                std::bind_front(&ClusterClient::handle_leader_update, this))),
      directory_(store, [] {}),
      host_channels_(loop, network,
                     [this](const std::string& host) { return directory_.get_address(host); }) {}

// Ignores revisions, which fall when etcd is restored.
void ClusterClient::handle_leader_update(const WatchUpdate& update) {
  const KeyValue value = update.changes.empty() ? KeyValue() : update.changes.back();
  const auto leader = metadata::decode_value<proto::Leader>(value).value_or(proto::Leader());
  if (std::exchange(leader_address_, leader.address()) != leader.address()) leader_channel_.reset();
}

absl::StatusOr<rpc::Channel*> ClusterClient::get_leader_channel() {
  if (leader_address_.empty()) return absl::UnavailableError("no placement instance leads");
  if (!leader_channel_) {
    leader_channel_.emplace(loop_, kPlacementName,
                            [this] { return network_.connect(leader_address_, kPlacementName); });
  }
  return &*leader_channel_;
}

absl::StatusOr<rpc::Channel*> ClusterClient::get_host_channel(const std::string& host) {
  if (directory_.get_address(host).empty()) {
    return absl::NotFoundError(fmt::format("host '{}' has never registered", host));
  }
  return &host_channels_.get_channel(host);
}

}  // namespace remora::monitoring
