// The stores in a host's record.
#pragma once

#include "proto/records.pb.h"

namespace remora::metadata {

// False if the members on that store are lost.
bool has_store(const proto::HostRecord& host, uint64_t store_id);

}  // namespace remora::metadata
