// Checks of the records against the DataModel. Each returns its first violation.
#pragma once

#include "simulation/hosts/data_model.h"

namespace remora::fleet {

// For every change of a record: the epoch does not fall, and the change leaves intact full members
// on three hosts and online ones in three domains, or as many as before.
absl::Status check_record_change(const DataModel& data, const proto::VolumeRecord& previous,
                                 const proto::VolumeRecord& current);

// For a host that has just stopped for its patch: each volume with a replica
// on it still has `min_copy_count` online complete copies and three online members.
absl::Status check_stopped_host(const DataModel& data, const std::string& host, int min_copy_count);

// The volume has exactly three online complete copies in three domains, one on its guest's host if
// that has the space, and two online spares, in further domains as far as the online hosts allow.
absl::Status check_volume_convergence(const DataModel& data, VolumeId volume);
// No online store of the host holds a replica that no record lists, or exceeds its capacity.
absl::Status check_host_convergence(const DataModel& data, const std::string& name);

}  // namespace remora::fleet
