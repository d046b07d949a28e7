// `remora top`. docs/monitoring.md describes its output.
#pragma once

#include "client/placement_client.h"
#include "os/command_output.h"

namespace remora::cli {

struct TopArguments {
  std::string host;  // Empty selects the cluster.
  proto::RankVolumesRequest::Key key = proto::RankVolumesRequest::KEY_REQUESTS;
  std::vector<std::string> label_selectors;
  bool shows_allocated_bytes = false;
  int limit = 20;
  Duration interval = 1s;
};

absl::StatusOr<proto::RankVolumesRequest::Key> parse_ranking_key(const std::string& text);

CommandResult rank_volumes(PlacementClient& client, const TopArguments& arguments);

}  // namespace remora::cli
