// A volume's size, labels and I/O limits: their bounds, and the changes that an operator may make.
#pragma once

#include <absl/status/status.h>

#include "base/types.h"
#include "proto/volumes.pb.h"

namespace remora::metadata {

// A fifth above the largest measured cluster: see docs/scale.md.
inline constexpr size_t kMaxVolumeCount = 300'000;

// Lower limits would let a full request queue outlast a guest's I/O timeout.
inline constexpr uint64_t kMinIops = 100;
inline constexpr uint64_t kMaxIops = 10'000'000;
inline constexpr uint64_t kMinBytesPerSecond = kMiB;
inline constexpr uint64_t kMaxBytesPerSecond = 100 * kGiB;

// These fail with kInvalidArgument and a message that states the bounds.
absl::Status validate_volume_size(uint64_t size_bytes);
absl::Status validate_io_limits(const proto::IoLimits& limits);

// Fails with kFailedPrecondition while an import, restore or rollback has left the content
// incomplete.
absl::Status check_content_is_complete(const proto::VolumeRecord& record);

// Idempotent. Leaves `record` unchanged after an error.
absl::Status apply_update(proto::VolumeRecord& record, const proto::VolumeUpdate& update);
// True if the update sets a limit, a label or the zones.
bool is_versioned_update(const proto::VolumeUpdate& update);
// As apply_update(), but checks `max_reserved_bytes`, and checks and increments `limits_version`
// for such an update. The other settings change in one direction only, so a delayed request cannot
// undo a later one.
absl::Status apply_update_request(proto::VolumeRecord& record,
                                  const proto::HostUpdateRequest& request);

}  // namespace remora::metadata
