// Decides what a recovery records about one host. Performs no I/O.
#pragma once

#include <optional>
#include <vector>

#include "recovery/recovery_facts.h"

namespace remora::recovery {

// What the hosts' decisions need of the volumes' decisions.
struct DecidedVolumes {
  std::set<VolumeId> restored_ids;
  std::set<VolumeId> unrecoverable_ids;
  std::set<std::string> named_hosts;  // By the restored records.
};

struct HostDecision {
  std::optional<proto::HostRecord> record;  // Replaces the one in etcd.
  bool drops_record = false;
  bool drops_watermark = false;
  bool is_unsurveyed = false;
  bool may_serve_omitted_volumes = false;
  std::vector<StoreId> unsurveyed_store_ids;
  std::set<VolumeId> ended_volume_ids;  // Of its attachments. No later recovery will find them.
};

// Returns the hosts that any source names.
std::set<std::string> list_known_hosts(const RecoveryFacts& facts, const DecidedVolumes& volumes);
// True if the host has been down ever since its `host remove`, which may still wait for a volume.
bool is_declared_lost(const RecoveryFacts& facts, const std::string& host);
HostDecision decide_host(const RecoveryFacts& facts, const DecidedVolumes& volumes,
                         const std::string& host);

}  // namespace remora::recovery
