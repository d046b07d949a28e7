#pragma once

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
  absl::StatusOr<proto::VolumeSources> find_sources(const std::string& volume_name,
                                                    VolumeId volume_id) override;

 private:
  ClusterAccess(PlacementClient& client, Command command) : client_(client), command_(command) {}

  PlacementClient& client_;
  const Command command_;
  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<Network> network_;
  std::set<std::string> requested_names_;  // Only the first request for each records an event.
};

}  // namespace remora
