// Describes the remaining work that a command waits for.
#pragma once

#include <string>

#include "proto/maintenance.pb.h"

namespace remora {

using VolumeReasons = google::protobuf::RepeatedPtrField<proto::VolumeReason>;

// As in "12 volumes and 1.5 TiB left, 800 MiB/s, about 32m46s".
std::string format_progress(const proto::Progress& progress);
// Starts each entry with a newline. `total_count` may exceed the entries.
std::string format_volume_reasons(const VolumeReasons& reasons, uint32_t total_count);
// Starts each reason for which a host is not ready with a newline.
std::string format_blockers(const proto::HostReadiness& readiness);

}  // namespace remora
