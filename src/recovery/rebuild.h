// Computes the metadata of the next generation from what has survived. Performs no I/O.
// docs/recovery.md has the safety argument.
#pragma once

#include <map>
#include <set>
#include <string>

#include "proto/recovery.pb.h"
#include "recovery/recovery_facts.h"

namespace remora::recovery {

struct RebuiltMetadata {
  // Every volume, name, attachment and tombstone key, and those others that etcd must gain.
  std::map<std::string, std::string> values;
  std::set<std::string> obsolete_keys;  // Of etcd.
  std::set<std::string> named_hosts;    // By a volume's record, or by another host.
  std::set<std::string> removed_hosts;  // Since the backup or the snapshot that lists them.
  std::set<VolumeId> ended_volume_ids;  // For proto::Generation.
  bool may_lack_volumes = false;        // The same.
  proto::RecoveryReport report;
};

// `backup` may be empty. A named host without an inventory is taken to be lost. `generation` is
// that of the result; zero selects one above every generation that the arguments show.
RebuiltMetadata rebuild_metadata(const Snapshot& etcd, const Snapshot& backup,
                                 const Inventories& inventories, uint64_t generation,
                                 const Declarations& declarations);

}  // namespace remora::recovery
