// The transactions that add a clone, or delete what a clone may need. Of two that race, one fails:
// a deletion and a snapshot's first clone both compare and rewrite the parent's record. A later
// clone instead requires that another clone still exists.
#pragma once

#include "placement/commands/command_limits.h"
#include "placement/commands/dependents_writer.h"
#include "placement/control/context.h"
#include "proto/admin.pb.h"

namespace remora::placement {

// Creates `record`, which lacks its size and lineage, as a clone of `request.parent()`. Succeeds
// once hosts have stored its record, and the parent's hosts have stored it as a dependent.
void create_clone(Context context, const Lifetime& lifetime, DependentsWriter& dependents,
                  const proto::CreateVolumeRequest& request, const proto::VolumeRecord& record,
                  CommandDeadline deadline, ResultCallback<VersionedVolume> done);

// Returns the transaction that replaces `volume` with `next`, or deletes it if `next` is null.
// Fails if that begins the deletion of a snapshot which a volume may still need.
void make_clone_safe_transaction(Context context, const Lifetime& lifetime,
                                 const VersionedVolume& volume, const proto::VolumeRecord* next,
                                 ResultCallback<Transaction> done);

}  // namespace remora::placement
