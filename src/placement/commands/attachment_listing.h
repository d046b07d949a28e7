#pragma once

#include "placement/control/context.h"
#include "proto/attachments.pb.h"

namespace remora::placement {

// Asks the hosts of the record's guest attachments for their connection counts. A host that is down
// or slow leaves its count absent. `done` may run inside the call.
void describe_attachments(Context context, const proto::VolumeRecord& record,
                          ResultCallback<proto::VolumeAttachments> done);

}  // namespace remora::placement
