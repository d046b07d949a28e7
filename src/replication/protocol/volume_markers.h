// A volume marker says that `volume delete` has deleted a volume. A replica's deletion marker does
// not, because a member's removal leaves the same one. It is stored as the deletion marker of an
// empty replica whose id is the volume's, so it needs no new store format. A second one, whose id
// encodes VolumeDeletion.checked_snapshots_version, follows if that is not zero.
#pragma once

#include "store/contract/store.h"

namespace remora {

inline bool is_volume_marker_id(ReplicaId id, VolumeId volume_id) {
  return id.value() == volume_id.value();
}

// Returns the version that the id of such a second marker encodes, or zero for any other id.
uint64_t decode_checked_version(ReplicaId id, VolumeId volume_id);

// `revision` exceeds that of the volume's last record. The marker is durable once a later
// Store::delete_replica() has completed.
void write_volume_marker(Store& store, VolumeId volume_id, int64_t revision,
                         uint64_t checked_version);

// Deletes the empty replicas that a crash during write_volume_marker() has left. Their markers have
// revision zero, which outranks no record.
void discard_unfinished_volume_markers(Store& store);

}  // namespace remora
