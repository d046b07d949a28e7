// The evidence that `volume delete` has deleted a volume: the stores' volume markers, and etcd's
// deletion keys. A recovery that lacked it may have restored the volume, so it outranks only
// records with a lower revision.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/types.h"
#include "proto/recovery.pb.h"
#include "recovery/metadata_snapshot.h"

namespace remora::recovery {

class VolumeDeletions {
 public:
  // `etcd` is intact. A restored one may have the key of a volume that has returned since.
  void add_keys(const Snapshot& etcd);
  void add_markers(const std::string& host, const proto::Inventory& inventory);

  bool has_key_after(VolumeId id, Revision revision) const;
  std::set<std::string> list_hosts_with_marker_after(VolumeId id, Revision revision) const;

  // Drops the evidence for a volume that exists again.
  void remove_volume(VolumeId id);
  // Returns the values of the next generation's deletion keys, by key.
  std::map<std::string, std::string> make_keys(bool includes_markers) const;

 private:
  std::map<VolumeId, Revision> key_revisions_;
  std::map<VolumeId, std::map<std::string, Revision>> marker_revisions_;  // By volume and host.
};

}  // namespace remora::recovery
