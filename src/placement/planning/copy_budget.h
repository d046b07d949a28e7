// Divides the operator's copy limits among stores. Performs no I/O.
#pragma once

#include "proto/copy_limits.pb.h"

namespace remora::placement {

struct ReceiverCounts {
  // Of the hosts of one domain that are up.
  size_t host_count = 0;
  size_t receiving_host_count = 0;
  // Of the stores of one of those hosts.
  size_t store_count = 0;
  size_t receiving_store_count = 0;
};

// Receiving hosts share their domain's rate equally, and receiving stores their host's. An idle one
// gets the share that it would have if all were receiving, so that it can start at any time.
proto::StoreCopyLimits divide_copy_limits(const proto::CopyLimits& limits,
                                          const ReceiverCounts& counts);

}  // namespace remora::placement
