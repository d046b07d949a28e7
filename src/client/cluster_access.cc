#include "client/cluster_access.h"

#include "network/tls_network.h"
#include "os/interrupt.h"

namespace remora {

absl::StatusOr<std::unique_ptr<ClusterAccess>> ClusterAccess::create(PlacementClient& client,
                                                                     Command command) {
  std::unique_ptr<ClusterAccess> access(new ClusterAccess(client, command));
  REMORA_ASSIGN_OR_RETURN(access->reactor_, Reactor::create());
  REMORA_ASSIGN_OR_RETURN(access->network_,
                          create_network(*access->reactor_, client.get_config().tls));
  return access;
}

absl::Status ClusterAccess::run_loop() {
  reactor_->run();
  return is_interrupted() ? absl::CancelledError("interrupted") : absl::OkStatus();
}

absl::StatusOr<proto::VolumeSources> ClusterAccess::find_sources(const std::string& volume_name,
                                                                 VolumeId volume_id) {
  proto::VolumeSourcesRequest request;
  request.set_name(volume_name);
  request.set_volume_id(volume_id.value());
  if (command_) request.set_command(*command_);
  request.set_is_repeated(!command_ || !requested_names_.insert(volume_name).second);
  return client_.call_idempotent(rpc::kFindVolumeSources, request);
}

}  // namespace remora
