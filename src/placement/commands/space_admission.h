// Decides whether a flatten, restore or rollback fits, and reserves its space. A rollback's blocks
// are always counted, and the others' only if a bound from the hosts' reports does not fit.
#pragma once

#include "placement/control/context.h"
#include "proto/volumes.pb.h"

namespace remora::placement {

struct SpaceAdmission {
  proto::VolumeUpdate update;  // With the fields that record the reservation.
  GrowthAccount::Hold hold{};  // Until the catalog has that record.
  bool is_space_scarce = false;
  // The owner is still counting, and the caller asks again. The other fields are then unset.
  bool is_pending = false;
};

// `update` is valid for `record`. Fails with kResourceExhausted if the work that it starts does not
// fit, and with kDataLoss if a rollback needs a block without an intact copy. `done` may run inside
// the call.
void admit_update(Context context, const proto::VolumeRecord& record, proto::VolumeUpdate update,
                  ResultCallback<SpaceAdmission> done);
// Lets a new clone flatten itself only if that fits.
GrowthAccount::Hold admit_initial_flatten(Context context, proto::VolumeRecord& clone);

}  // namespace remora::placement
