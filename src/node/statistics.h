// Describes the parts of a host for its metrics. These functions only copy what is in memory.
#pragma once

#include "proto/statistics.pb.h"
#include "replication/member/member.h"
#include "replication/owner/owner.h"

namespace remora {

// Leaves `guest` empty.
proto::AttachmentStatistics describe_owner(const Owner& owner, const proto::Attachment& identity,
                                           Instant now);
// Leaves `path` and `is_failed` unset.
proto::StoreStatistics describe_store(const MemberContext& context);

}  // namespace remora
