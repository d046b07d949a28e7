// The transactions that add a clone, or delete what a clone may need. Of two that race, one fails:
// both compare the parent's record, which a deletion and a snapshot's first clone change. A later
// clone leaves that record alone, and instead requires that another clone still exists.
#pragma once

#include "placement/commands/command_limits.h"
#include "placement/control/context.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// Creates `record`, which lacks its size and lineage, as a clone of `request.parent()`. Succeeds
// once hosts have stored both records, so that a recovery of the metadata keeps them.
void create_clone(Context context, const Lifetime& lifetime,
                  const proto::CreateVolumeRequest& request, const proto::VolumeRecord& record,
                  CommandDeadline deadline, ResultCallback<VersionedVolume> done);

// Returns the transaction that replaces `volume` with `next`, or deletes it if `next` is null.
// Fails if that begins the deletion of a snapshot which a volume may still need.
void make_clone_safe_transaction(Context context, const Lifetime& lifetime,
                                 const VersionedVolume& volume, const proto::VolumeRecord* next,
                                 ResultCallback<Transaction> done);

}  // namespace remora::placement
