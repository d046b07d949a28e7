// Volume records that a recovery of the metadata could not prove current.
#pragma once

#include <absl/status/status.h>

#include "proto/records.pb.h"

namespace remora::metadata {

// False if unlisted replicas may hold acknowledged writes, or the record may lack an epoch.
bool is_data_proven(const proto::VolumeRecord& record);

// Fails with kFailedPrecondition, the awaited hosts and the remedies if `missing_proof` is set.
absl::Status check_record_is_proven(const proto::VolumeRecord& record);
// The same, except that a forced claim replaces the attachment, and so needs no proof of it.
absl::Status check_record_is_claimable(const proto::VolumeRecord& record, bool is_forced);

}  // namespace remora::metadata
