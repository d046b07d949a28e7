// The check that keeps a deputy from fencing an owner which only the placement service cannot
// reach.
#pragma once

#include "replication/protocol/host_context.h"

namespace remora {

// Fails with kFailedPrecondition if a member has recently heard from an owner, or if the silent
// members are enough for one to commit writes. `done` does not run after `lifetime` has ended.
void check_owner_is_gone(HostContext& host, const Lifetime& lifetime,
                         const proto::VolumeRecord& record, StatusCallback done);

}  // namespace remora
