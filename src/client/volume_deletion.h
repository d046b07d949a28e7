#pragma once

#include "client/placement_client.h"

namespace remora {

// Repeats the request for up to 10 s while too few of the volume's members answer, as during a
// restart of their hosts. That is longer than one request may last before its change begins.
absl::Status request_volume_deletion(PlacementClient& client,
                                     const proto::NamedVolumeRequest& request);

}  // namespace remora
