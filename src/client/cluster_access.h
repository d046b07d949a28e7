#pragma once

#include <deque>

#include "backup/snapshot_image.h"
#include "client/placement_client.h"

namespace remora {

// A command's connections to the hosts.
class ClusterAccess final : public backup::SnapshotAccess {
 public:
  // Names the events of the requests for sources. If it is empty, they record none.
  using Command = std::optional<proto::VolumeSourcesRequest::Command>;

  // `client` outlives the result.
  static absl::StatusOr<std::unique_ptr<ClusterAccess>> create(PlacementClient& client,
                                                               Command command);

  Reactor& get_loop() override { return *reactor_; }
  Network& get_network() override { return *network_; }
  absl::Status run_loop() override;
  void stop_loop() override { reactor_->stop(); }
  void request_sources(const std::string& volume_name, VolumeId volume_id,
                       ResultCallback<proto::VolumeSources> done) override;
  // Blocks, and repeats the request during an election.
  absl::StatusOr<proto::VolumeSources> find_sources(const std::string& volume_name,
                                                    VolumeId volume_id);

 private:
  ClusterAccess(PlacementClient& client, Command command) : client_(client), command_(command) {}

  proto::VolumeSourcesRequest make_request(const std::string& volume_name,
                                           VolumeId volume_id) const;

  PlacementClient& client_;
  const Command command_;
  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<Network> network_;
  std::deque<rpc::Channel> placement_channels_;
  std::set<std::string> requested_names_;  // Only the first answered request records an event.
};

}  // namespace remora
