#include "client/cluster_access.h"

#include <absl/strings/str_join.h>

#include "base/parallel.h"
#include "network/tls_network.h"
#include "os/interrupt.h"

namespace remora {

absl::StatusOr<std::unique_ptr<ClusterAccess>> ClusterAccess::create(PlacementClient& client,
                                                                     Command command) {
  std::unique_ptr<ClusterAccess> access(new ClusterAccess(client, command));
  REMORA_ASSIGN_OR_RETURN(access->reactor_, Reactor::create());
  REMORA_ASSIGN_OR_RETURN(access->network_,
                          create_network(*access->reactor_, client.get_config().tls));
  for (const std::string& address : client.get_config().placement_endpoints) {
    access->placement_channels_.emplace_back(*access->reactor_, kPlacementName,
                                             [&network = *access->network_, address] {
                                               return network.connect(address, kPlacementName);
                                             });
  }
  return access;
}

absl::Status ClusterAccess::run_loop() {
  reactor_->run();
  return is_interrupted() ? absl::CancelledError("interrupted") : absl::OkStatus();
}

proto::VolumeSourcesRequest ClusterAccess::make_request(const std::string& volume_name,
                                                        VolumeId volume_id) const {
  proto::VolumeSourcesRequest request;
  request.set_name(volume_name);
  request.set_volume_id(volume_id.value());
  if (command_) request.set_command(*command_);
  request.set_is_repeated(!command_ || requested_names_.contains(volume_name));
  return request;
}

// Asks all instances concurrently, so that a silent one delays nothing. Only the leader answers.
void ClusterAccess::request_sources(const std::string& volume_name, VolumeId volume_id,
                                    ResultCallback<proto::VolumeSources> done) {
  struct Lookup {
    ResultCallback<proto::VolumeSources> done;
    std::vector<std::string> causes{};
  };
  const auto lookup = std::make_shared<Lookup>(Lookup{std::move(done)});
  const auto call_instance = [&](rpc::Channel& channel, const auto& finish) {
    channel.call(rpc::kFindVolumeSources, make_request(volume_name, volume_id),
                 PlacementClient::kCallTimeout,
                 [this, volume_name, lookup, finish](absl::StatusOr<proto::VolumeSources> sources) {
                   if (absl::IsUnavailable(sources.status())) {
                     lookup->causes.emplace_back(sources.status().message());
                   } else if (lookup->done) {
                     requested_names_.insert(volume_name);
                     std::exchange(lookup->done, {})(std::move(sources));
                   }
                   finish();
                 });
  };
  run_in_parallel(placement_channels_, call_instance, [lookup] {
    if (!lookup->done) return;
    lookup->done(absl::UnavailableError("cannot reach the placement service: " +
                                        absl::StrJoin(lookup->causes, "; ")));
  });
}

absl::StatusOr<proto::VolumeSources> ClusterAccess::find_sources(const std::string& volume_name,
                                                                 VolumeId volume_id) {
  const proto::VolumeSourcesRequest request = make_request(volume_name, volume_id);
  requested_names_.insert(volume_name);
  return client_.call_idempotent(rpc::kFindVolumeSources, request);
}

}  // namespace remora
