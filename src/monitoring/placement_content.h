#pragma once

#include "io/key_value_store.h"
#include "io/network.h"
#include "monitoring/monitoring_server.h"

namespace remora::monitoring {

// A placement instance serves the status page, whose data it gets from the leader as a client
// would. It serves the cluster's metrics only while it leads, so that no series occurs twice.
// `address` is the instance's RPC address. The other arguments outlive the result.
std::unique_ptr<Content> create_placement_content(EventLoop& loop, Network& network,
                                                  KeyValueStore& store, std::string address);

}  // namespace remora::monitoring
