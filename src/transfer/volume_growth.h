// How a flatten changes the size of one copy of its volume. This lists the blocks on the hosts, so
// a command calls it only if the placement service's bound does not fit.
#pragma once

#include "client/placement_client.h"

namespace remora {

// Returns the most data that is added.
absl::StatusOr<uint64_t> count_flatten_bytes(PlacementClient& client,
                                             const std::string& volume_name);

}  // namespace remora
