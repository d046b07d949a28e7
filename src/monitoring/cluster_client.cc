#include "monitoring/cluster_client.h"

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/names.h"
#include "proto/records.pb.h"

namespace remora::monitoring {

using metadata::kPlacementName;

ClusterClient::ClusterClient(EventLoop& loop, Network& network, KeyValueStore& store,
                             std::string own_address)
    : loop_(loop),
      network_(network),
      own_address_(std::move(own_address)),
      leader_watch_(store.watch(metadata::kLeaderKey,
                                std::bind_front(&ClusterClient::handle_leader_update, this))),
      host_watch_(store.watch(metadata::kHostPrefix,
                              std::bind_front(&ClusterClient::handle_host_update, this))),
      host_channels_(loop, network, std::bind_front(&ClusterClient::get_host_address, this)) {}

// Ignores revisions, which fall when etcd is restored.
void ClusterClient::handle_leader_update(const WatchUpdate& update) {
  if (update.changes.empty() && !update.is_snapshot) return;
  has_read_etcd_ = true;
  const KeyValue value = update.changes.empty() ? KeyValue() : update.changes.back();
  const auto leader = metadata::decode_value<proto::Leader>(value).value_or(proto::Leader());
  if (std::exchange(leader_address_, leader.address()) != leader.address()) leader_channel_.reset();
}

// Also ignores revisions, unlike a HostDirectory.
void ClusterClient::handle_host_update(const WatchUpdate& update) {
  if (update.is_snapshot) host_addresses_.clear();
  for (const KeyValue& change : update.changes) {
    host_addresses_[change.key] =
        metadata::decode_value<proto::HostRecord>(change).value_or(proto::HostRecord()).address();
  }
}

std::string ClusterClient::get_host_address(const std::string& host) const {
  const auto found = host_addresses_.find(metadata::get_host_key(host));
  return found == host_addresses_.end() ? "" : found->second;
}

absl::StatusOr<rpc::Channel*> ClusterClient::get_leader_channel() {
  if (!has_read_etcd_) {
    return absl::UnavailableError("etcd has not answered since this placement instance started");
  }
  if (!leader_channel_) {
    leader_channel_.emplace(loop_, kPlacementName, [this] {
      return network_.connect(leader_address_.empty() ? own_address_ : leader_address_,
                              kPlacementName);
    });
  }
  return &*leader_channel_;
}

absl::StatusOr<rpc::Channel*> ClusterClient::get_host_channel(const std::string& host) {
  if (get_host_address(host).empty()) {
    return absl::NotFoundError(fmt::format("host '{}' has never registered", host));
  }
  return &host_channels_.get_channel(host);
}

}  // namespace remora::monitoring
