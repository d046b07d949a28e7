// The rows that list the blocks of each segment: the reverse of the block map. Checkpoints append
// the blocks that a segment gained and lost, so the cleaner finds the live ones without a page.
#pragma once

#include "store/format/resident_rows.h"

namespace remora::store {

struct BlockReference {
  ReplicaKey replica_key = 0;
  BlockIndex block;
  Address address;
  // Nothing if a format version before 3 recorded the block. Only the block map then tells whether
  // it is live.
  std::optional<uint32_t> checksum;
};

using LiveBlockCounts = std::vector<std::pair<SegmentIndex, uint32_t>>;

// Returns the blocks that are live in the last checkpoint, and with `includes_old_formats` also all
// that earlier format versions recorded.
absl::StatusOr<std::vector<BlockReference>> read_segment_summary(MapReader& reader,
                                                                 const Geometry& geometry,
                                                                 SegmentIndex segment,
                                                                 bool includes_old_formats);

// The blocks that segments gain and lose in one checkpoint.
class SegmentChanges {
 public:
  explicit SegmentChanges(const Geometry& geometry) : geometry_(geometry) {}

  void add_block(const BlockReference& reference) { added_.push_back(reference); }
  void free_block(Address address) { freed_.push_back(address); }
  // Updates the summaries and the counts in `rows`. Returns the counts of the changed segments.
  absl::StatusOr<LiveBlockCounts> write_rows(ResidentRows& rows, bool includes_old_formats,
                                             MapReader& reader, MapBatch& batch);

 private:
  Geometry geometry_;
  std::vector<BlockReference> added_;
  std::vector<Address> freed_;
};

}  // namespace remora::store
