// Inspects the blocks that a flatten must still copy. This lists them on the hosts, so a command
// calls it only if the placement service's bound does not fit, or the flatten has stalled.
#pragma once

#include "client/placement_client.h"

namespace remora {

// Returns the most data that is added to one copy.
absl::StatusOr<uint64_t> count_flatten_bytes(PlacementClient& client,
                                             const std::string& volume_name);
// Reads the block that a flatten must copy next. Fails with kDataLoss if it has no intact copy.
absl::Status verify_first_inherited_block(PlacementClient& client, const std::string& volume_name);

}  // namespace remora
