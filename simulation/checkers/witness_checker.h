#pragma once

#include <list>
#include <map>
#include <set>

#include "metadata/volume_records.h"
#include "simulation/checkers/environment.h"

namespace remora::sim {

// Checks at each acknowledged write that no recovery could prove a record whose members lack three
// copies of it. It considers every record that etcd has had, so a seed need not lose etcd.
class WitnessChecker {
 public:
  explicit WitnessChecker(Environment& environment) : environment_(environment) {}

  void handle_record_change(const metadata::VersionedVolume& volume, bool is_rebuilt);
  void observe_stored_record(ReplicaId replica, Revision revision);
  // Returns whether each provable record lists the `holders` of `sequence` on three hosts.
  bool are_holders_announced(const std::set<ReplicaId>& holders, Sequence sequence);

 private:
  // True if the replicas without a later record suffice for a proof of `volume`.
  bool is_provable(const metadata::VersionedVolume& volume);

  Environment& environment_;
  std::list<metadata::VersionedVolume> provable_records_;
  std::map<ReplicaId, Revision> stored_revisions_;
};

}  // namespace remora::sim
