// The encoding of the runs and snapshot sets that members return.
#pragma once

#include <absl/status/statusor.h>

#include "proto/peer.pb.h"
#include "proto/snapshots.pb.h"
#include "replication/protocol/wire.h"
#include "store/contract/store.h"

namespace remora {

// Extends the last of `runs` instead if `run` continues it.
void append_run(google::protobuf::RepeatedPtrField<proto::BlockRun>& runs, const BlockRun& run);
// Fails unless the run is non-empty, inside [first_block, end_block), and has a valid version.
absl::StatusOr<BlockRun> decode_run(const proto::BlockRun& message, BlockIndex first_block,
                                    BlockIndex end_block);

proto::ReadSnapshotResponse encode_listing(const BlockListing& listing);
// Describes the blocks from `first_block` to the end of `listing`.
std::vector<BlockExtent> make_extents(BlockIndex first_block, const BlockListing& listing,
                                      bool marks_unwritten = false);

proto::SnapshotSet encode_snapshot_set(const SnapshotSet& snapshots);
SnapshotSet decode_snapshot_set(const proto::SnapshotSet& message);

}  // namespace remora
