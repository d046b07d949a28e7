// Decides why etcd has no record of a volume that is attached on this host.
#pragma once

#include "io/key_value_store.h"
#include "metadata/volume_records.h"

namespace remora {

enum class Absence : uint8_t {
  kDeleted,
  kOmitted,   // By a recovery. A later one may restore it, so its guest waits.
  kRestored,  // The record exists again.
};

proto::AttachedVolume describe_attached_volume(const proto::VolumeRecord& record,
                                               Revision revision);
// One linearizable read. The revisions of `store` include the generation.
void explain_absence(KeyValueStore& store, const proto::AttachedVolume& volume,
                     ResultCallback<Absence> done);

}  // namespace remora
