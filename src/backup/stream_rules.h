// What `snapshot send` and `snapshot receive` require of a volume. Performs no I/O.
#pragma once

#include "backup/snapshot_stream.h"
#include "proto/records.pb.h"

namespace remora::backup {

struct SendPlan {
  StreamHeader header;
  Sequence since;
};

// `base_name` is empty for a full stream.
absl::StatusOr<SendPlan> plan_send(const proto::VolumeRecord& record,
                                   const std::string& snapshot_name, const std::string& base_name);

// True if an earlier receive of the stream has created its snapshot, and no later write is
// complete.
bool is_stream_received(const proto::VolumeRecord& record, const StreamHeader& header);
// Returns the snapshot of `record` to which the incremental stream applies.
absl::StatusOr<proto::Snapshot> find_stream_base(const proto::VolumeRecord& record,
                                                 const StreamHeader& header);
// Fails unless the volume has the content of `base`. Its attachment, if any, has not written.
absl::Status check_is_unmodified(const proto::VolumeRecord& record, const proto::Snapshot& base);

}  // namespace remora::backup
