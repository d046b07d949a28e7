// The placement service's part of `host fence`. See journal/fence-as-takeover.md.
#pragma once

#include "placement/commands/ownership_calls.h"
#include "placement/control/reconciler.h"
#include "proto/attachments.pb.h"

namespace remora::placement {

// Succeeds once the record shows that no guest on the request's host can use the volume or take it
// back. A migration's other host keeps the volume if it has the right to it. `lifetime` ends with
// `context`.
void fence_volume(Context context, Reconciler& reconciler, const Lifetime& lifetime,
                  const proto::DetachVolumeRequest& request, const CommandLimits& limits,
                  ResultCallback<proto::DetachVolumeResponse> done);

// A fence takes its volumes from the cache, which may lack an attachment. This reads etcd.
void check_host_has_no_guest(Context context, const Lifetime& lifetime, const std::string& host,
                             EmptyCallback done);

}  // namespace remora::placement
