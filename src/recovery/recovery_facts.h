// Everything that a rebuild decides from. Performs no I/O.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/types.h"
#include "recovery/metadata_snapshot.h"
#include "recovery/survey_scope.h"
#include "recovery/volume_remains.h"

namespace remora::recovery {

using Inventories = std::map<std::string, proto::Inventory>;  // By host.

// What the operator has stated.
struct Declarations {
  std::set<std::string> lost_hosts;        // They take no part, and may return.
  std::set<std::string> accepted_volumes;  // By name. Their records need no proof.
};

// The newer one of etcd's and the backup's tombstone for a replica.
struct TombstoneFacts {
  KeyValue entry;
  // A later record relies on the replica.
  bool is_superseded = false;
};

struct RecoveryFacts {
  const Snapshot& etcd;
  const Snapshot& backup;  // May be empty.
  const Inventories& inventories;
  const Declarations& declarations;

  Revision backup_revision = 0;
  bool has_loss = false;                             // False for a healthy cluster.
  uint64_t last_generation = 0;                      // The highest one of any source.
  std::map<std::string, TombstoneFacts> tombstones;  // By key.
  std::map<VolumeId, Remains> volumes;               // Without the replicas that has_tombstone().
  std::map<VolumeId, proto::VolumeDeletion> deletions;  // No copy of the record is newer.
  std::set<std::string> registered_hosts;               // According to the running daemons.
  std::set<std::string> removed_hosts;  // Since the backup or the snapshot that lists them.
  SurveyScope scope;

  // False for a superseded one.
  bool has_tombstone(const std::string& host, uint64_t replica_id) const;
};

// The result refers to the arguments.
RecoveryFacts collect_recovery_facts(const Snapshot& etcd, const Snapshot& backup,
                                     const Inventories& inventories,
                                     const Declarations& declarations);

}  // namespace remora::recovery
