// Snapshot readers for a host's thread, which find the members in etcd.
#pragma once

#include "replication/protocol/host_context.h"
#include "replication/snapshot/member_snapshot_reader.h"

namespace remora {

// Reads the blocks that the volume of `record` stores.
std::unique_ptr<MemberSnapshotReader> open_member_reader(const HostContext& host,
                                                         const proto::VolumeRecord& record,
                                                         const proto::Snapshot& snapshot);
// Reads what a guest would have read. With `copy_purpose`, the volume's own members pace the reads.
std::unique_ptr<SnapshotReader> open_content_reader(
    const HostContext& host, const proto::VolumeRecord& record, const proto::Snapshot& snapshot,
    std::optional<proto::FillPurpose> copy_purpose = {});

}  // namespace remora
