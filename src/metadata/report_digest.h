// Lets a poll skip the owned volumes, which are most of a host's report and rarely change.
#pragma once

#include <cstdint>

#include "proto/host_control.pb.h"

namespace remora::metadata {

// Sets `report.owned_volumes_digest`, and clears `report.owned_volumes` if it is `known_digest`.
void abbreviate_report(proto::HostReport& report, uint64_t known_digest);

}  // namespace remora::metadata
