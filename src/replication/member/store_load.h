#pragma once

#include "proto/statistics.pb.h"
#include "replication/member/member.h"

namespace remora {

proto::StoreLoad describe_store_load(const MemberContext& context);

}  // namespace remora
