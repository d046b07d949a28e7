// Keeps the placement service from running a command whose client has given up.
#pragma once

#include <memory>

#include "io/event_loop.h"
#include "io/network.h"

namespace remora::placement {

// Returns a stream that closes, and drops its input, once `stream` has delivered nothing for nearly
// as long as an rpc::Channel waits on a silent connection. A request that a partition or a pause of
// this process has held up for longer is therefore never read. A client with a pending call sends
// keepalives, and an idle one connects again. The service's own monitoring only reads, and is
// exempt.
std::unique_ptr<Stream> make_expiring_stream(EventLoop& loop, std::unique_ptr<Stream> stream);

}  // namespace remora::placement
