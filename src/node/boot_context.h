#pragma once

#include <set>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "metadata/generation_guard.h"
#include "node/data_directory.h"
#include "node/restart_evidence.h"
#include "proto/records.pb.h"

namespace remora {

class StoreBoot;

// What the boots of a host's stores share. It outlives them.
struct BootContext {
  EventLoop& loop;
  metadata::GenerationGuard& key_values;
  RestartEvidence& evidence;
  std::string host_name;
  metadata::Versioned<proto::HostWatermark> previous;  // As the previous boot left it in etcd.
  std::set<StoreId> lost_ids;                          // Declared lost in this boot.
  std::vector<StoreBoot*> boots;                       // One for each directory.
  RemovedHosts removed_hosts;                          // All that etcd has shown in this boot.
};

}  // namespace remora
