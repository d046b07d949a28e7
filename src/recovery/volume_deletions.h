// The deletions that `volume delete` has recorded: the stores' volume markers, and the deletion
// keys of etcd and of a backup.
#pragma once

#include <map>
#include <vector>

#include "base/types.h"
#include "recovery/metadata_snapshot.h"
#include "recovery/volume_remains.h"

namespace remora::recovery {

class VolumeDeletions {
 public:
  void add_keys(const Snapshot& snapshot);
  void add_markers(const proto::Inventory& inventory);

  // Returns, by volume, the newest deletion that has followed every copy of its record in
  // `volumes`. A recovery that lacked a deletion has restored the volume, which voids the deletion.
  std::map<VolumeId, proto::VolumeDeletion> select_final_deletions(
      const std::map<VolumeId, Remains>& volumes) const;

 private:
  std::vector<proto::VolumeDeletion> deletions_;
};

}  // namespace remora::recovery
