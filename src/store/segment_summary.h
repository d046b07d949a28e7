// The rows that list the blocks written to each segment: the reverse of the block map.
#pragma once

#include "store/map_rows.h"

namespace remora::store {

// A block that was written to a segment. It is live if the block map still has its address.
struct BlockReference {
  ReplicaKey replica_key = 0;
  BlockIndex block;
  Address address;
};

absl::StatusOr<std::vector<BlockReference>> read_segment_summary(MapReader& reader,
                                                                 const Geometry& geometry,
                                                                 SegmentIndex segment);
void add_to_summary(proto::SegmentSummary& summary, const Geometry& geometry,
                    const BlockReference& reference);

}  // namespace remora::store
