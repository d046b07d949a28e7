// The two ways to end a volume's attachment: its release, and a takeover by a member's host.
#pragma once

#include "placement/commands/ownership_calls.h"

namespace remora::placement {

// A takeover waits for unreachable members and for the previous owner's lease.
inline constexpr Duration kAttachTimeout = 30s;

void call_detach(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                 Duration timeout, EmptyCallback done);

// Asks the host of an internal attachment to end it, and calls `done` whatever the outcome. Does
// nothing unless `record` has an internal attachment on a host that is up.
void end_internal_attachment(Context context, const proto::VolumeRecord& record,
                             Callback<void()> done);

// Succeeds once an internal attachment on a member's host serves. If `fence` names no host, its
// claim is forced, and ends the attachments of all guests.
void take_over_internally(Context context, const proto::VolumeRecord& record,
                          const proto::Fence& fence, CommandDeadline deadline, StatusCallback done);

// Succeeds if `host` can read the volume's record, and no switchover to it is in progress.
void probe_host(Context context, const std::string& host, const proto::VolumeRecord& record,
                EmptyCallback done);

}  // namespace remora::placement
