// Computes the metadata of the next generation from what has survived. Performs no I/O.
// docs/recovery.md has the safety argument.
#pragma once

#include <map>
#include <set>
#include <string>

#include "proto/recovery.pb.h"
#include "recovery/metadata_snapshot.h"

namespace remora::recovery {

using Inventories = std::map<std::string, proto::Inventory>;  // By host.

// What the operator has stated.
struct Declarations {
  std::set<std::string> lost_hosts;        // They take no part, and may return.
  std::set<std::string> accepted_volumes;  // By name. Their records need no proof.
};

struct RebuiltMetadata {
  // Every volume, name, attachment and tombstone key, and those others that etcd must gain.
  std::map<std::string, std::string> values;
  std::set<std::string> obsolete_keys;  // Of etcd.
  std::set<std::string> named_hosts;    // By a volume's record, or by another host.
  std::set<std::string> removed_hosts;  // Since the backup or the snapshot that lists them.
  size_t min_host_count = 0;            // For proto::Generation.
  bool has_all_volumes = false;         // A volume that `values` lacks was deleted.
  proto::RecoveryReport report;
};

// `backup` may be empty. A named host without an inventory is taken to be lost. `generation` is
// that of the result; zero selects one above every generation that the arguments show.
RebuiltMetadata rebuild_metadata(const Snapshot& etcd, const Snapshot& backup,
                                 const Inventories& inventories, uint64_t generation,
                                 const Declarations& declarations);

}  // namespace remora::recovery
