// The stores in a host's record.
#pragma once

#include "proto/records.pb.h"

namespace remora::metadata {

// False if the members on that store are lost.
bool has_store(const proto::HostRecord& host, uint64_t store_id);
// Like !has_store(), but also if `host` is outdated. So it misses a loss within the boot in which
// `member` was chosen.
bool has_lost_store(const proto::HostRecord& host, const proto::Member& member);

}  // namespace remora::metadata
