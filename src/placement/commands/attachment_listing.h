#pragma once

#include "placement/control/context.h"
#include "proto/attachments.pb.h"

namespace remora::placement {

// Asks the hosts of the record's guest attachments for their connection counts. A host that is down
// or slow leaves its count absent. `done` may run inside the call.
void describe_attachments(Context context, const proto::VolumeRecord& record,
                          ResultCallback<proto::VolumeAttachments> done);

// Fails if the prepared destination reports that its libvirt domain runs. `done` may run inside
// the call.
void check_destination_has_no_domain(Context context, const proto::VolumeRecord& record,
                                     StatusCallback done);
// The same, and also fails if the migration has switched over and its domain may run on the owner.
void check_abort_affects_no_domain(Context context, const proto::VolumeRecord& record,
                                   StatusCallback done);

}  // namespace remora::placement
