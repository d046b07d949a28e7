#pragma once

#include "replication/protocol/host_context.h"
#include "replication/snapshot/snapshot_reader.h"

namespace remora {

// Shows that a migration's destination can read each ancestor of a clone. While it exists, the
// host's cache tracks the ancestors' members, so that reads after the switchover need no etcd.
class AncestorProbe {
 public:
  // `record` has ancestors. `done` runs later, and may destroy the probe. It gets
  // kFailedPrecondition after MemberProbe::kTimeout.
  AncestorProbe(const HostContext& host, const proto::VolumeRecord& record, StatusCallback done);

 private:
  void finish_probe(const absl::Status& status);

  StatusCallback done_;
  std::vector<std::unique_ptr<SnapshotReader>> readers_;
  std::map<size_t, std::string> unanswered_names_;  // By index in `readers_`.
  Timer timeout_timer_;
};

}  // namespace remora
