// For each volume, the clones that depend on it at any depth, and where they are. Performs no I/O.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/types.h"
#include "proto/records.pb.h"

namespace remora::placement {

struct CloneSet {
  std::set<VolumeId> ids;
  int spread_count = 0;
  // By the guest's host, or by the host of a detached clone's first copy.
  std::map<std::string, int> counts_by_host;
};

class CloneIndex {
 public:
  // Adds the record if `sign` is 1, and removes an added one if it is -1.
  void count_volume(const proto::VolumeRecord& record, int sign);
  // Returns null if no clone depends on `ancestor`. Valid until the next change.
  const CloneSet* find_clones(VolumeId ancestor) const;

 private:
  std::map<VolumeId, CloneSet> clones_by_ancestor_;
};

}  // namespace remora::placement
