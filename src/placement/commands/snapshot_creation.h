#pragma once

#include "placement/commands/command_limits.h"
#include "placement/control/context.h"
#include "proto/snapshots.pb.h"

namespace remora::placement {

absl::Status validate_snapshot_request(const proto::CreateSnapshotsRequest& request);

// `request` is valid.
// Cuts the volumes' streams at one instant, adds all snapshots in one transaction, and waits until
// three hosts of each volume have stored them. `done` may run inside the call.
// With a `request_id` of zero, which only a transfer may send, it is a dry run: it checks the
// names, the space and the overcommit, and changes nothing.
void create_snapshots(Context context, const Lifetime& lifetime,
                      const proto::CreateSnapshotsRequest& request, const CommandLimits& limits,
                      ResultCallback<proto::SnapshotList> done);

}  // namespace remora::placement
